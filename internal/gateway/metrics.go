package gateway

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/process/monitor"
)

// requestMetrics describes the requests of the API. The label "route" is a pattern of
// listRoutes, so no client can add a series.
type requestMetrics struct {
	durations *prometheus.HistogramVec
	errors    *prometheus.CounterVec
}

func newRequestMetrics(m *monitor.Monitor) requestMetrics {
	metrics := requestMetrics{
		durations: prometheus.NewHistogramVec(monitor.NewLatencyOptions("gateway_request_duration_seconds", "Duration of requests, failed ones included."), []string{"route"}),
		errors:    prometheus.NewCounterVec(monitor.NewCounterOptions("gateway_request_errors_total", "Error responses, excluding streams that fail after their status line."), []string{"route", "code"}),
	}
	m.Register(metrics.durations, metrics.errors)
	return metrics
}

// newRecorder returns the function to call as a request to path ends. failure is nil
// if it has succeeded. A route that is never used has no series.
func (m requestMetrics) newRecorder(path string) func(startTime time.Time, failure *api.Error) {
	getDurations := sync.OnceValue(func() prometheus.Observer { return m.durations.WithLabelValues(path) })
	return func(startTime time.Time, failure *api.Error) {
		getDurations().Observe(time.Since(startTime).Seconds())
		if failure != nil {
			m.errors.WithLabelValues(path, failure.Code).Inc()
		}
	}
}

func (s *service) readIngestMetrics(scrape monitor.Scrape) {
	status := s.getIngestStatus()
	for outcome, count := range map[string]int64{
		"written": status.Committed - status.Unchanged, "unchanged": status.Unchanged, "skipped": status.Skipped, "rejected": status.Rejected,
	} {
		scrape.AddCounter("gateway_ingested_records_total", "Records that were written, unchanged, skipped or rejected.", float64(count), "outcome", outcome)
	}
	scrape.AddCounter("gateway_dropped_links_total", "Links dropped from ingested pages.", float64(status.DroppedLinks))
	scrape.AddCounter("gateway_ingest_transactions_total", "Committed batches of pages.", float64(status.Transactions))
	scrape.AddGauge("gateway_ingest_queue_bytes", "Accepted changes that are not committed.", float64(status.QueuedBytes))
	admission := s.ingest.GetAdmissionStatus()
	scrape.AddGauge("gateway_admission_limit_bytes_per_second",
		"Admitted rate; infinite without overload.", admission.BytesPerSecond)
	scrape.AddGauge("gateway_admission_hot_shards", "Shards with their own limit.", float64(admission.HotShardCount))
	scrape.AddGauge("gateway_admission_lag_seconds", "Time from admission to indexing.", admission.Lag.Seconds())
}
