package bench

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/internal/api"
)

const (
	// An open loop sends requestsPerSecond requests, or more if they would exceed
	// maxRequestChanges.
	requestsPerSecond = 50
	maxRequestChanges = 250
	// The senders bound the requests in flight. When all are busy, later requests
	// leave late, and freshness still counts from their scheduled time.
	openLoopSenderCount   = 256
	saturatingSenderCount = 64
	// An open loop generates a body preparedRequestCount requests before it is due.
	preparedRequestCount = openLoopSenderCount / 4
	// importingSenderCount has as many bytes in flight as ingest --initial-load.
	importingSenderCount = 160
	// maxSendDelay is how long after its end an open loop that is behind schedule
	// still takes requests from the schedule.
	maxSendDelay = 2 * time.Second
	// probesPerRequest is the number of sampled changes in each request, unless an open
	// loop would then exceed probesPerSecond in all partitions together. Each probe is
	// looked up about 20 times, with messages to two stores.
	probesPerRequest = 2
	probesPerSecond  = probesPerRequest * requestsPerSecond
)

// changeStream is a sequence of changes, with the contracts of synthetic.Generator.
type changeStream interface {
	GetChange(index int64) crawl.Change
	IsSuperseded(index, changeCount int64) bool
}

// load sends a contiguous range of a stream.
type load struct {
	gateway   *api.Client
	generator changeStream
	// firstIndex and endIndex bound the range.
	firstIndex, endIndex int64
	// isPreload omits the changes that a later one in the range supersedes.
	isPreload bool
	// isInitialLoad imports the changes instead of ingesting them.
	isInitialLoad bool
	// rate is the scheduled number of changes per second from startTime. Zero
	// sends without pause.
	rate      int
	startTime time.Time
	// stopTime, unless zero, cuts the range short.
	stopTime time.Time
	// partition selects the requests that this process sends. rate is that of all.
	partition Partition
	// prober, unless nil, gets sampled changes once they are acknowledged.
	prober *prober

	// claimedCount counts the changes of the requests that the senders have taken.
	claimedCount atomic.Int64
	// acknowledgedCount counts the changes sent and committed, and liveCount those
	// of them that are live pages.
	acknowledgedCount, liveCount atomic.Int64
	// unchangedCount counts the acknowledged changes that needed no write, because
	// a later change to their page overtook them.
	unchangedCount atomic.Int64
	// retriedUnchangedCount counts those that needed none in a retry. An earlier attempt
	// may have written them.
	retriedUnchangedCount atomic.Int64
	retryCount            atomic.Int64

	mutex sync.Mutex
	// requests is in the order of the acknowledgements.
	requests []requestRecord
}

func (l *load) recordRequest(record requestRecord) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requests = append(l.requests, record)
}

func (l *load) getLastCommitTimestamp() client.Timestamp {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.requests) == 0 {
		return 0
	}
	return l.requests[len(l.requests)-1].CommitTimestamp
}

// sendChanges returns once every change of the partition before getSentEnd is acknowledged.
func (l *load) sendChanges(ctx context.Context) error {
	senderCount, requestSize := saturatingSenderCount, l.getRequestSize()
	if l.rate > 0 {
		senderCount = openLoopSenderCount
	} else if l.isInitialLoad {
		senderCount = importingSenderCount
	}
	group, ctx := errgroup.WithContext(ctx)
	for range senderCount {
		group.Go(func() error {
			for l.stopTime.IsZero() || time.Now().Before(l.stopTime) {
				// The partitions take the requests of the range in turn.
				start := l.firstIndex + (l.claimedCount.Add(requestSize)-requestSize)*l.partition.getCount() + int64(l.partition.Index)*requestSize
				if start >= l.endIndex {
					break
				}
				if err := l.sendRequest(ctx, start, min(start+requestSize, l.endIndex)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (l *load) getRequestSize() int64 {
	if l.rate == 0 {
		return maxRequestChanges
	}
	return min(max(int64(l.rate)/l.partition.getCount()/requestsPerSecond, 1), maxRequestChanges)
}

// getSentEnd returns the index before which a sender has taken every change of the partition.
func (l *load) getSentEnd() int64 {
	return min(l.firstIndex+l.claimedCount.Load()*l.partition.getCount(), l.endIndex)
}

// getAcknowledgedEnd estimates the length of the prefix that all partitions have committed.
func (l *load) getAcknowledgedEnd() int64 {
	return l.firstIndex + l.acknowledgedCount.Load()*l.partition.getCount()
}

// classifyRetriedChanges adds to unchangedCount the retried changes that no attempt
// wrote, given the stores' count of written pages.
func (l *load) classifyRetriedChanges(writtenCount int64) {
	unwrittenCount := l.acknowledgedCount.Load() - l.unchangedCount.Load() - writtenCount
	l.unchangedCount.Add(min(max(unwrittenCount, 0), l.retriedUnchangedCount.Load()))
}

func (l *load) sendRequest(ctx context.Context, start, end int64) error {
	if l.rate > 0 {
		// A whole batch of requests is acknowledged at once. If their senders then generated their next
		// bodies together, they would take the cores that the queries need.
		if err := sleepUntil(ctx, getScheduledTime(l.startTime, start-l.firstIndex-preparedRequestCount*l.getRequestSize()*l.partition.getCount(), l.rate)); err != nil {
			return err
		}
	}
	var samples []probe
	isSampled := map[int64]bool{}
	for range probesPerRequest {
		if rand.Int64N(int64(l.rate)*probesPerRequest+1) <= probesPerSecond*l.getRequestSize() {
			isSampled[start+rand.N(end-start)] = true
		}
	}
	// The HTTP transport may read a body after its request has returned, so a body
	// is never reused. Its capacity suits the mean line of the default crawl.
	body := make([]byte, 0, (end-start)*6500)
	var changeCount, liveCount int64
	for index := start; index < end; index++ {
		if l.isPreload && l.generator.IsSuperseded(index, l.endIndex) {
			continue
		}
		change := l.generator.GetChange(index)
		body = jsonl.AppendLine(body, &change)
		if changeCount++; change.Kind == crawl.KindLive {
			liveCount++
		}
		if isSampled[index] {
			samples = append(samples, probe{url: change.URL, fetchedAt: change.FetchedAt})
		}
	}

	scheduledTime := time.Now()
	if l.rate > 0 {
		scheduledTime = getScheduledTime(l.startTime, start-l.firstIndex, l.rate)
	}
	if err := sleepUntil(ctx, scheduledTime); err != nil || changeCount == 0 {
		return err
	}
	priorTimestamp := l.getLastCommitTimestamp()
	var attemptTime time.Time
	response, retryCount, err := retryRequest(ctx, func(ctx context.Context) (*api.IngestResponse, error) {
		attemptTime = time.Now()
		if l.isInitialLoad {
			return l.gateway.ImportPages(ctx, l.partition.getLoadPartition(), body)
		}
		return l.gateway.Ingest(ctx, bytes.NewReader(body))
	})
	if err != nil {
		return fmt.Errorf("ingest changes %d to %d: %w", start, end-1, err)
	}
	if response.Committed != changeCount {
		return fmt.Errorf("ingest changes %d to %d: the gateway committed %d of %d; rejected: %v",
			start, end-1, response.Committed, changeCount, response.RejectedByReason)
	}
	l.recordRequest(requestRecord{start, end, priorTimestamp, response.CommitTimestamp.Timestamp()})
	l.acknowledgedCount.Add(changeCount)
	l.liveCount.Add(liveCount)
	l.retryCount.Add(retryCount)
	if retryCount == 0 {
		l.unchangedCount.Add(response.Unchanged)
	} else {
		l.retriedUnchangedCount.Add(response.Unchanged)
	}
	if l.prober != nil {
		l.prober.addProbes(samples, scheduledTime, attemptTime)
	}
	return nil
}
