package multiraft

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cutwater/cutwater/internal/process/monitor"
)

func newSyncDurationHistogram() prometheus.Histogram {
	return prometheus.NewHistogram(monitor.NewLatencyOptions("log_fsync_duration_seconds", "Duration of the Raft log writes that end with an fsync."))
}

// PublishMetrics adds the metrics of the host's log writer to m.
func (h *Host) PublishMetrics(m *monitor.Monitor) {
	m.Register(h.syncDurations)
	m.AddSource(func(scrape monitor.Scrape) {
		// A write that never returns is in no histogram.
		scrape.AddGauge("log_pending_write_age_seconds", "Age of the Raft log write in progress, or 0.", h.getPendingWriteAge().Seconds())
	})
}

func (h *Host) getPendingWriteAge() time.Duration {
	if startTime := h.writeStart.Load(); startTime != nil {
		return time.Since(*startTime)
	}
	return 0
}
