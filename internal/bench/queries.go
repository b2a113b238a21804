package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/internal/gateway/api"
)

const (
	// queryClientCount bounds the queries in flight. When all clients are busy,
	// later queries leave late, and latency still counts from their scheduled time.
	queryClientCount = 256
	queryTimeout     = 30 * time.Second
)

// queryLoad sends default queries on a fixed schedule, alternately for a count
// and for the first 100 inlinks. A target is a random link of a random change, so
// popular targets are asked for in proportion to their inlinks.
type queryLoad struct {
	gateway   *api.Client
	generator *synthetic.Generator
	rate      int
	startTime time.Time
	// getChangeCount returns the length of the prefix that targets come from.
	getChangeCount func() int64

	countLatencies, inlinkLatencies latencies

	mutex    sync.Mutex
	failures queryFailures
}

// queryFailures describes the queries that got an error, which is not retried.
type queryFailures struct {
	// Times holds the arrival of each error, since the start of the load.
	Times      []time.Duration
	FirstError string
}

func (f *queryFailures) addFailures(other queryFailures) {
	f.Times, f.FirstError = append(f.Times, other.Times...), cmp.Or(f.FirstError, other.FirstError)
}

// sendQueries starts queries until stop is closed, and waits for their responses.
func (q *queryLoad) sendQueries(ctx context.Context, stop <-chan struct{}) {
	if q.rate == 0 {
		return
	}
	var claimedCount atomic.Int64
	var clients sync.WaitGroup
	for range queryClientCount {
		clients.Go(func() {
			for ctx.Err() == nil && !isClosed(stop) {
				number := claimedCount.Add(1) - 1
				target, scheduledTime := q.drawTarget(), getScheduledTime(q.startTime, number, q.rate)
				select {
				case <-ctx.Done():
				case <-stop:
				case <-time.After(time.Until(scheduledTime)):
					q.sendQuery(ctx, number, target, scheduledTime)
				}
			}
		})
	}
	clients.Wait()
}

func (q *queryLoad) drawTarget() string {
	change := q.generator.GetChange(rand.N(max(q.getChangeCount(), 1)))
	if len(change.Links) == 0 {
		return change.URL
	}
	return change.Links[rand.N(len(change.Links))].URL
}

func (q *queryLoad) sendQuery(ctx context.Context, number int64, target string, scheduledTime time.Time) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var err error
	results := &q.countLatencies
	if number%2 == 0 {
		_, err = q.gateway.CountInlinks(ctx, target, api.ReadOptions{})
	} else {
		results = &q.inlinkLatencies
		_, err = q.gateway.ListInlinks(ctx, target, api.ListOptions{Limit: 100})
	}
	if err != nil {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.failures.addFailures(queryFailures{[]time.Duration{time.Since(q.startTime)}, err.Error()})
		return
	}
	results.addSample(time.Since(scheduledTime))
}
