package server

import (
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

// latencySampleInterval is the mean number of requests for each one that is timed.
// A small request takes a few microseconds, so timing each would show in the profile.
const latencySampleInterval = 32

// requestDurations has a histogram for each type of request that does not wait by design.
type requestDurations struct {
	*prometheus.HistogramVec
	read, prewrite, decide, resolve, conditionalWrite prometheus.Observer
}

func newRequestDurations() requestDurations {
	all := prometheus.NewHistogramVec(monitor.NewLatencyOptions("store_sampled_request_duration_seconds", "Duration of a random sample of the requests."), []string{"type"})
	return requestDurations{all, all.WithLabelValues("read"), all.WithLabelValues("prewrite"), all.WithLabelValues("decide"), all.WithLabelValues("resolve"), all.WithLabelValues("conditional_write")}
}

// sampleLatency is called with the response to c.
func (d *requestDurations) sampleLatency(c leader.Call) {
	if rand.Uint32N(latencySampleInterval) != 0 {
		return
	}
	var histogram prometheus.Observer
	switch c.Body.(type) {
	case *pb.Request_Read:
		histogram = d.read
	case *pb.Request_Prewrite:
		histogram = d.prewrite
	case *pb.Request_Decide:
		histogram = d.decide
	case *pb.Request_Resolve:
		histogram = d.resolve
	case *pb.Request_ConditionalWrite:
		histogram = d.conditionalWrite
	default:
		return
	}
	histogram.Observe((timing.StoreWaitTimeout - time.Until(c.Deadline)).Seconds())
}

// PublishMetrics registers the latencies of requests with m.
func (s *Server) PublishMetrics(m *monitor.Monitor) { m.Register(s.requestDurations) }
