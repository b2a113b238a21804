package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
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
	startTime, expiry time.Time
	// deferred is nil unless the sample has rates.
	deferred map[string]deferredCounts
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
	sample := &clusterSample{startTime: startTime, expiry: startTime.Add(interval)}
	sample.overview, sample.shards = summarizeStatus(status)
	sample.overview.Workers = slices.DeleteFunc(status.Cluster.Workers, func(worker admin.WorkerStatus) bool { return worker.Observer != linkindex.ObserverName })
	sample.overview.IntervalMilliseconds, sample.overview.Jobs = interval.Milliseconds(), status.Jobs

	point := api.Sample{UnixMilliseconds: startTime.UnixMilli()}
	if index := status.Index; index != nil {
		point.LagMilliseconds, point.Backlog = new(max(index.LagMilliseconds, 0)), new(index.Backlog)
	}
	var history []api.Sample
	if previous != nil {
		history = listSamplesAfter(previous.overview.Samples, startTime.Add(-historyLength).UnixMilli())
		// After a pause, the mean over the pause would pass for the current rate.
		if startTime.Sub(previous.expiry) < maxSampleDelay+2*interval {
			point.PerSecond, sample.deferred = computeRates(previous, status.Cluster.Stores, startTime.Sub(previous.startTime))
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
