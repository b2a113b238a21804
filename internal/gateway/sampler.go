package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	minSampleInterval = time.Second
	// sampleIntervalPerShard bounds the cost of sampling, which is one or two
	// requests per shard, whatever the number of viewers.
	sampleIntervalPerShard = 250 * time.Microsecond
	// maxSampleDelay, plus twice the interval, is the longest time after a sample's
	// expiry at which the next one has rates. It allows for unavailable shards.
	maxSampleDelay = 3 * time.Second
	historyLength  = 15 * time.Minute
)

// sampler caches the cluster's status for the console. It has no timer: only a
// request takes a sample, and concurrent requests share it.
type sampler struct {
	readStatus func(context.Context) (*api.StatusResponse, error)

	flight singleflight.Group
	latest atomic.Pointer[clusterSample]
}

// clusterSample is immutable.
type clusterSample struct {
	expiry time.Time
	// overview has all samples of the last historyLength.
	overview api.OverviewResponse
	// shards is in key order.
	shards []api.ShardOverview
}

// getSample returns a sample that has not expired, or one that it has just taken.
func (s *sampler) getSample(ctx context.Context) (*clusterSample, error) {
	results := s.flight.DoChan("", func() (any, error) {
		previous, startTime := s.latest.Load(), time.Now()
		if previous != nil && startTime.Before(previous.expiry) {
			return previous, nil
		}
		// Other requests may wait for this sample after ctx has ended.
		sampleContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), queryTimeout)
		defer cancel()
		status, err := s.readStatus(sampleContext)
		if err != nil {
			return nil, err
		}
		sample := newClusterSample(status, startTime, previous)
		s.latest.Store(sample)
		return sample, nil
	})
	select {
	case result := <-results:
		sample, _ := result.Val.(*clusterSample)
		return sample, result.Err
	case <-ctx.Done():
		return nil, fmt.Errorf("sample the cluster status: %w", ctx.Err())
	}
}

// newClusterSample summarizes status, read at startTime. previous may be nil.
func newClusterSample(status *api.StatusResponse, startTime time.Time, previous *clusterSample) *clusterSample {
	interval := max(minSampleInterval, time.Duration(len(status.Cluster.Shards))*sampleIntervalPerShard)
	sample := &clusterSample{expiry: startTime.Add(interval)}
	sample.overview, sample.shards = summarizeStatus(status)
	sample.overview.Workers = slices.DeleteFunc(status.Cluster.Workers, func(worker admin.WorkerStatus) bool { return worker.Observer != linkindex.ObserverName })
	sample.overview.IntervalMilliseconds = interval.Milliseconds()

	point := api.Sample{UnixMilliseconds: startTime.UnixMilli()}
	if index := status.Index; index != nil {
		point.LagMilliseconds, point.Backlog = new(max(index.LagMilliseconds, 0)), new(index.Backlog)
	}
	var history []api.Sample
	if previous != nil {
		history = listSamplesAfter(previous.overview.Samples, startTime.Add(-historyLength).UnixMilli())
		// After a pause, the mean over the pause would pass for the current rate.
		if startTime.Sub(previous.expiry) < maxSampleDelay+2*interval {
			point.PerSecond = computeRates(previous.overview.Stores, status.Cluster.Stores)
		}
	}
	sample.overview.Samples = slices.Concat(history, []api.Sample{point})
	return sample
}

func listSamplesAfter(samples []api.Sample, unixMilliseconds int64) []api.Sample {
	for len(samples) > 0 && samples[0].UnixMilliseconds <= unixMilliseconds {
		samples = samples[1:]
	}
	return samples
}

// computeRates divides each store's events by its own uptime, so that the timing
// of heartbeats and samples adds no noise. It returns nil if no store has sent a
// heartbeat in between, or if one that is in touch has no earlier counts.
func computeRates(previous []api.StoreOverview, current []admin.StoreStatus) *api.Rates {
	previousByID := make(map[string]admin.StoreStatus, len(previous))
	for _, store := range previous {
		previousByID[store.ID] = store.StoreStatus
	}
	var rates *api.Rates
	for _, store := range current {
		earlier, isKnown := previousByID[store.ID]
		switch {
		case store.Events == nil || store.UptimeMilliseconds == earlier.UptimeMilliseconds:
			continue
		case isKnown && earlier.Events == nil:
			// The coordinator's leader was new, and had not heard from the store.
			return nil
		case hasRestarted(earlier, store):
			earlier = admin.StoreStatus{}
		}
		seconds := float64(max(store.UptimeMilliseconds-earlier.UptimeMilliseconds, 1)) / 1000
		getRate := func(event string) float64 { return float64(store.Events[event]-earlier.Events[event]) / seconds }
		if rates == nil {
			rates = &api.Rates{}
		}
		rates.Ingested += getRate(pb.FormatObserverEvent(pb.EventNotifiedChanges, linkindex.ObserverName))
		rates.Indexed += getRate(pb.FormatObserverEvent(pb.EventProcessedChanges, linkindex.ObserverName))
		rates.Commits += getRate(pb.EventCommits)
		rates.Conflicts += getRate(pb.EventConflicts)
	}
	return rates
}

func hasRestarted(earlier, later admin.StoreStatus) bool {
	for event, count := range earlier.Events {
		if later.Events[event] < count {
			return true
		}
	}
	return later.UptimeMilliseconds < earlier.UptimeMilliseconds
}
