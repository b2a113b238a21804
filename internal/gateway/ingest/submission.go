package ingest

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/linkindex"
)

// pageOverheadBytes approximates the memory of a pendingPage and its references.
const pageOverheadBytes = 192

// pendingPage is a page change that is accepted and has no outcome yet.
type pendingPage struct {
	version    linkindex.Version
	submission *Submission
	byteCount  int64
	// expansion is nil for a page of ordinary size.
	expansion *expandedPage
	// firstAttempt is zero until the page is sent.
	firstAttempt time.Time
	// isBlocked reports that byteCount is charged to the batcher's blockedBytes,
	// and no longer to its queue and to the submission.
	isBlocked bool
	// overload is nil until a store refuses the page as overloaded.
	overload *shardOverload
}

// Outcome sums up the committed pages of a submission.
type Outcome struct {
	// MaxTimestamp is the greatest of the pages' linkindex.PageResult.Timestamp.
	MaxTimestamp client.Timestamp
	// Unchanged counts those of Committed that needed no write.
	Committed, Unchanged int64
}

// Submission tracks the pages of one request. One goroutine calls SubmitPage, and then EndInput and
// WaitForPages.
type Submission struct {
	batcher   *Batcher
	capacity  *semaphore.Weighted
	startTime time.Time
	// refusal is the error with which the expansion window has refused a page.
	refusal error
	// bodyBytes is positive if the pages come from a body of that size.
	bodyBytes int64
	// cost is that of the submitted pages, and prepaidCost what admission has charged.
	cost, prepaidCost float64
	// responseDelay slows a sender that is ahead of the admitted rate.
	responseDelay time.Duration
	// usedShards has the IDs of the shards of those pages.
	usedShards map[uint64]bool

	mutex sync.Mutex
	// referenceCount is the number of pending pages, plus 1 until WaitForPages.
	referenceCount int
	done           chan struct{}
	outcome        Outcome
	failedCount    int
	firstErr       error
}

// NewSubmission returns a submission without pages, once the cluster has capacity for a body of bodyBytes, which is
// negative if unknown. If that is not soon, it returns an error with api.CodeOverloaded and the time to retry.
func (b *Batcher) NewSubmission(ctx context.Context, bodyBytes int64) (*Submission, error) {
	s := &Submission{
		batcher: b, startTime: time.Now(), capacity: semaphore.NewWeighted(b.config.MaxRequestBytes),
		referenceCount: 1, done: make(chan struct{}),
	}
	return s, b.admission.admitRequest(ctx, s, bodyBytes)
}

// EndInput is called once, after the last SubmitPage, even if that has failed.
func (s *Submission) EndInput() { s.batcher.admission.finishRequest(s) }

// SubmitPage queues version. It blocks while the queue or the submission's share of it is
// full. It fails if ctx ends, or if the shard has been overloaded since before the submission began.
// Once the expansion window has refused a page, the later
// large ones are refused without a wait, and WaitForPages fails.
func (s *Submission) SubmitPage(ctx context.Context, version linkindex.Version) (err error) {
	page := &pendingPage{version: version, submission: s, byteCount: int64(version.CountBytes() + pageOverheadBytes)}
	shardID := s.batcher.config.FindShardID(version.GetRow())
	if err := s.batcher.checkShard(shardID, page); err != nil {
		return err
	}
	if err := s.batcher.admission.admitPage(ctx, shardID, page); err != nil {
		return err
	}
	expansion := s.batcher.config.Expansion
	if s.refusal != nil && version.CountExpandedBytes() > ordinaryExpandedBytes {
		return nil
	}
	if page.expansion, err = expansion.admitPage(ctx, version.GetURL(), version.CountExpandedBytes()); err != nil {
		s.refusal = err
		return ctx.Err()
	}
	if page.expansion != nil {
		page.expansion.row = version.GetRow()
	}
	if err := s.acquireCapacity(ctx, page); err != nil {
		expansion.finishPage(page.expansion, 0)
		return err
	}
	s.mutex.Lock()
	s.referenceCount++
	s.mutex.Unlock()
	s.batcher.addPage(page)
	return nil
}

// RunWithExpansionSlot calls submit, which resolves the links of a large page and submits it, once
// few enough such pages are in memory. A timeout counts as a refusal by the expansion window.
func (s *Submission) RunWithExpansionSlot(ctx context.Context, submit func() error) error {
	if s.refusal != nil {
		return nil
	}
	waitContext, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if s.batcher.expansionSlots.Acquire(waitContext, 1) != nil {
		s.refusal = newOverloadError("a page has very many bytes of links, and earlier large pages were not admitted within %s", admissionTimeout)
		return ctx.Err()
	}
	defer s.batcher.expansionSlots.Release(1)
	return submit()
}

func (s *Submission) acquireCapacity(ctx context.Context, page *pendingPage) error {
	requestBytes, queueBytes := s.getCharges(page)
	if err := s.capacity.Acquire(ctx, requestBytes); err != nil {
		return err
	}
	if err := s.batcher.capacity.Acquire(ctx, queueBytes); err != nil {
		s.capacity.Release(requestBytes)
		return err
	}
	return nil
}

// getCharges caps the size of page at each capacity, so that any page fits alone.
func (s *Submission) getCharges(page *pendingPage) (requestBytes, queueBytes int64) {
	limits := &s.batcher.config
	return min(page.byteCount, limits.MaxRequestBytes), min(page.byteCount, limits.MaxQueuedBytes)
}

// releaseCapacity returns what submitPage acquired for page.
func (s *Submission) releaseCapacity(page *pendingPage) {
	requestBytes, queueBytes := s.getCharges(page)
	s.capacity.Release(requestBytes)
	s.batcher.capacity.Release(queueBytes)
}

func (s *Submission) recordResult(page *pendingPage, result linkindex.PageResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.releaseReference()
	if result.Err != nil {
		// A retryable cause must not hide one that a retry cannot remove.
		if s.failedCount++; s.firstErr == nil || (client.IsTransient(s.firstErr) && !client.IsTransient(result.Err)) {
			s.firstErr = fmt.Errorf("page %s: %w", page.version.GetURL(), result.Err)
		}
		return
	}
	s.outcome.MaxTimestamp = max(s.outcome.MaxTimestamp, result.Timestamp)
	if s.outcome.Committed++; !result.IsWritten {
		s.outcome.Unchanged++
	}
}

func (s *Submission) releaseReference() {
	if s.referenceCount--; s.referenceCount == 0 {
		close(s.done)
	}
}

// GetError returns the failure of a page, or nil if none has failed so far.
func (s *Submission) GetError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.firstErr
}

// WaitForPages returns nil only once every submitted page is committed.
func (s *Submission) WaitForPages(ctx context.Context) (Outcome, error) {
	s.mutex.Lock()
	s.releaseReference()
	s.mutex.Unlock()
	select {
	case <-ctx.Done():
		return Outcome{}, fmt.Errorf("wait until the pages are committed: %w", ctx.Err())
	case <-s.done:
	}
	if s.firstErr != nil {
		return Outcome{}, fmt.Errorf("%d of %d page changes are not confirmed as committed: %w",
			s.failedCount, int64(s.failedCount)+s.outcome.Committed, s.firstErr)
	}
	if s.refusal != nil {
		return Outcome{}, s.refusal
	}
	if s.responseDelay > 0 {
		// The pages are committed, even if ctx ends first.
		_ = rpc.Sleep(ctx, s.responseDelay)
	}
	return s.outcome, nil
}
