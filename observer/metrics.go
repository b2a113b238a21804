package observer

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/process/monitor"
)

// runMetrics is a prometheus.Collector of one observer's transactions in one worker.
type runMetrics struct {
	runs      *prometheus.CounterVec
	rows      *prometheus.CounterVec
	durations prometheus.Histogram
}

// The values of the label "outcome".
const (
	outcomeSuccess     = "success"
	outcomeConflict    = "conflict"
	outcomeUnavailable = "unavailable"
	outcomeFailure     = "failure"
)

func newRunMetrics(observerName string) *runMetrics {
	labels := prometheus.Labels{"observer": monitor.FormatLabelValue(observerName)}
	durationOptions := monitor.NewLatencyOptions("observer_run_duration_seconds", "Duration of a run, from its start timestamp to its commit or error.")
	durationOptions.ConstLabels = labels
	return &runMetrics{
		runs:      newOutcomeCounter(monitor.NewCounterOptions("observer_runs_total", "Transactions on a batch of rows, by outcome."), labels),
		rows:      newOutcomeCounter(monitor.NewCounterOptions("observer_rows_total", "Rows of the transactions, by outcome."), labels),
		durations: prometheus.NewHistogram(durationOptions),
	}
}

// newOutcomeCounter returns a counter that has a series for each outcome from the start.
func newOutcomeCounter(options prometheus.CounterOpts, labels prometheus.Labels) *prometheus.CounterVec {
	options.ConstLabels = labels
	counter := prometheus.NewCounterVec(options, []string{"outcome"})
	for _, outcome := range []string{outcomeSuccess, outcomeConflict, outcomeUnavailable, outcomeFailure} {
		counter.WithLabelValues(outcome)
	}
	return counter
}

func (m *runMetrics) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(m, descriptions)
}

func (m *runMetrics) Collect(metrics chan<- prometheus.Metric) {
	m.runs.Collect(metrics)
	m.rows.Collect(metrics)
	m.durations.Collect(metrics)
}

// recordRun is called as a transaction on rowCount rows ends with err.
func (m *runMetrics) recordRun(startTime time.Time, rowCount int, err error) {
	outcome := outcomeFailure
	switch {
	case err == nil:
		outcome = outcomeSuccess
	case errors.Is(err, client.ErrConflict):
		outcome = outcomeConflict
	case client.IsTransient(err) || errors.Is(err, context.Canceled):
		outcome = outcomeUnavailable
	}
	m.runs.WithLabelValues(outcome).Inc()
	m.rows.WithLabelValues(outcome).Add(float64(rowCount))
	m.durations.Observe(time.Since(startTime).Seconds())
}
