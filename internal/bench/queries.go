package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/internal/api"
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
	// One pair of queries in recordInterval has its answers kept, up to maxAnswerCount.
	recordInterval int64
	maxAnswerCount int
	// getChangeCount returns the length of the prefix that targets come from.
	getChangeCount func() int64

	countLatencies, inlinkLatencies latencies

	mutex    sync.Mutex
	failures queryFailures
	answers  []queryAnswer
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
	results, requestAnswer := &q.countLatencies, q.requestCount
	if number%2 == 1 {
		results, requestAnswer = &q.inlinkLatencies, q.requestInlinks
	}
	answer, err := requestAnswer(ctx, target)
	endTime := time.Now()
	if err != nil {
		q.recordFailure(err)
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	results.addSample(endTime.Sub(scheduledTime))
	if number/2%q.recordInterval == 0 && len(q.answers) < q.maxAnswerCount {
		// target shares the memory of all links of its page.
		answer.Target = strings.Clone(target)
		q.answers = append(q.answers, answer)
	}
}

func (q *queryLoad) recordFailure(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.failures.addFailures(queryFailures{[]time.Duration{time.Since(q.startTime)}, err.Error()})
}

func (q *queryLoad) requestCount(ctx context.Context, target string) (queryAnswer, error) {
	response, err := q.gateway.CountInlinks(ctx, target, api.ReadOptions{})
	if err != nil {
		return queryAnswer{}, err
	}
	return queryAnswer{Snapshot: response.Token.Timestamp(), Count: response.Count}, nil
}

func (q *queryLoad) requestInlinks(ctx context.Context, target string) (queryAnswer, error) {
	response, err := q.gateway.ListInlinks(ctx, target, api.ListOptions{Limit: api.DefaultListLimit})
	if err != nil {
		return queryAnswer{}, err
	}
	answer := queryAnswer{Snapshot: response.Token.Timestamp(), Count: response.Count, IsList: true}
	for _, link := range response.Inlinks {
		answer.SourceHashes = append(answer.SourceHashes, xxh3.HashString(link.Source))
	}
	return answer, nil
}
