package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/scheduler"
)

// formatJobProgress returns a text such as "copying: 40%, 1.2 GiB at 80 MiB/s, 22 s left".
func formatJobProgress(progress scheduler.Progress) string {
	if progress.Unit == "" {
		return progress.Phase
	}
	amount := fmt.Sprintf("%s %s at %s/s",
		humanize.Comma(progress.Count), progress.Unit, humanize.Comma(int64(progress.Rate)))
	if progress.Unit == "bytes" {
		amount = fmt.Sprintf("%s at %s/s", humanize.IBytes(uint64(progress.Count)), humanize.IBytes(uint64(progress.Rate)))
	}
	text := fmt.Sprintf("%s: %d%%, %s", progress.Phase, int(100*progress.Fraction), amount)
	if progress.RemainingMilliseconds > 0 {
		text += ", " + formatDuration(time.Duration(progress.RemainingMilliseconds)*time.Millisecond) + " left"
	}
	return text
}

func formatJobName(commandName string, partition client.Partition) string {
	if partition.IsWhole() {
		return commandName
	}
	return commandName + " " + partition.String()
}

func newByteProgress(jobName, phase string, fraction float64, byteCount int64) scheduler.Progress {
	return scheduler.Progress{Name: jobName, Phase: phase, Fraction: fraction, Count: byteCount, Unit: "bytes"}
}

// newEstimator returns getProgress with a rate and a remaining time. The result is safe for concurrent use.
func newEstimator(getProgress func() scheduler.Progress) func() scheduler.Progress {
	var mutex sync.Mutex
	var meter scheduler.Meter
	meter.AddEstimates(getProgress(), time.Now())
	return func() scheduler.Progress {
		mutex.Lock()
		defer mutex.Unlock()
		return meter.AddEstimates(getProgress(), time.Now())
	}
}

// showOwnJob shows the progress of the command's work until stop is called: on stderr, and through the
// gateway in the cluster's status. A report that fails has no effect on the job.
func (c *connection) showOwnJob(ctx context.Context, getProgress func() scheduler.Progress) (stop func()) {
	estimate, reportID, hasReported := newEstimator(getProgress), rand.Text(), false
	sendReport := func(progress scheduler.Progress) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = c.gateway.ReportJob(ctx, reportID, progress)
	}
	// A rate needs two samples of the same phase, which the first report should have.
	stopSamples := runPeriodically(time.Second, func() { estimate() })
	stopReports := runPeriodically(scheduler.ReportInterval, func() {
		sendReport(estimate())
		hasReported = true
	})
	stopOutput := c.stderr.showProgress(func() string { return formatJobProgress(estimate()) })
	return func() {
		stopOutput()
		stopSamples()
		if stopReports(); hasReported {
			sendReport(scheduler.Progress{})
		}
	}
}

// showClusterJob shows the progress of the cluster's jobs with jobName until stop is called. While there
// is none, a terminal shows activity and its duration.
func (c *connection) showClusterJob(ctx context.Context, jobName, activity string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	startTime, pollTime := time.Now(), time.Now()
	var texts []string
	stopOutput := c.stderr.showProgress(func() string {
		if time.Since(pollTime) >= time.Second {
			texts, pollTime = c.describeJobs(ctx, jobName), time.Now()
		}
		if len(texts) == 0 && c.stderr.terminal != nil {
			return fmt.Sprintf("%s (%s)", activity, formatDuration(time.Since(startTime)))
		}
		return strings.Join(texts, "; ")
	})
	return func() {
		cancel()
		stopOutput()
	}
}

func (c *connection) describeJobs(ctx context.Context, jobName string) (texts []string) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if response, err := c.gateway.ListJobs(ctx); err == nil {
		for _, job := range response.Jobs {
			if job.Name == jobName {
				texts = append(texts, escapeText(jobName+", "+formatJobProgress(job)))
			}
		}
	}
	return texts
}
