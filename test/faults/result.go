package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/cutwater/cutwater/test/faults/history"
	"github.com/cutwater/cutwater/test/faults/operator"
	"github.com/cutwater/cutwater/test/faults/workload"
)

const (
	// A run must inject a fault per maxFaultInterval on average: five in a minute.
	maxFaultInterval = 12 * time.Second
)

// requiredChecks must each be evaluated in a run, or it has shown nothing.
var requiredChecks = []string{
	history.CheckSnapshotRead, history.CheckCounterSum, history.CheckWriteConflict, history.CheckBankTotal, history.CheckTimestampOrder,
	history.CheckExactlyOnce, history.CheckWatermark, workload.CheckIngest, workload.CheckQueryAfterWait, workload.CheckVerify,
	workload.CheckExport, workload.CheckFinalViews, workload.CheckFeedBatch, workload.CheckFeedExport, operator.CheckReplicas, history.CheckReadLock, workload.CheckQueueTotals,
	history.CheckRestoredRead, workload.CheckRestoredViews, workload.CheckRestoredQueueTotals,
}

// totals has counts by section and by name.
type totals map[string]map[string]int

func (t totals) add(other totals) {
	for section, counts := range other {
		if t[section] == nil {
			t[section] = map[string]int{}
		}
		addCounts(t[section], counts)
	}
}

func (t totals) print(output io.Writer) {
	for _, section := range slices.Sorted(maps.Keys(t)) {
		fmt.Fprintf(output, "%s:\n", section)
		for _, name := range slices.Sorted(maps.Keys(t[section])) {
			fmt.Fprintf(output, "  %-26s %d\n", name, t[section][name])
		}
	}
}

// result is what one seed showed.
type result struct {
	faultCount int
	totals     totals
	// err is nil if the run passed.
	err error
}

// runSeed executes and checks one run in a new subdirectory of outputDirectory,
// which it removes if the run passes and keepsFiles is false.
func runSeed(ctx context.Context, seed uint64, options runOptions) result {
	directory, err := os.MkdirTemp(options.outputDirectory, fmt.Sprintf("cutwater-faults-%d-", seed))
	if err != nil {
		return result{err: err}
	}
	r := &run{runOptions: options, seed: seed, directory: directory, faultCounts: map[string]int{}}
	r.ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	err = r.execute()
	outcome := result{faultCount: r.injectedCount, totals: totals{"faults": r.faultCounts}}
	if err == nil {
		err = checkRunDirectory(directory, outcome.totals)
	}
	if expected := int(r.duration / maxFaultInterval); err == nil && r.injectedCount < expected {
		err = fmt.Errorf("expected at least %d faults, actual %d", expected, r.injectedCount)
	}
	if err != nil {
		outcome.err = fmt.Errorf("%w\nfiles: %s", err, directory)
	} else if !r.keepsFiles {
		outcome.err = os.RemoveAll(directory)
	}
	return outcome
}

// checkRunDirectory checks the history of a run that reached its end, and adds its
// counts to sum.
func checkRunDirectory(directory string, sum totals) error {
	events, err := history.Load(getHistoryDirectory(directory))
	if err != nil {
		return err
	}
	eventCounts, err := sumEventCounts(directory)
	if err != nil {
		return err
	}
	report := history.Check(events, workload.GetSchema())
	sum.add(totals{"checks": report.CheckCounts, "transactions": report.OutcomeCounts, "store events": eventCounts})
	return report.GetError(requiredChecks)
}
