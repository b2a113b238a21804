package gateway

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex"
)

// pageOverheadBytes approximates the memory of a pendingPage and its references.
const pageOverheadBytes = 192

// pendingPage is a page change that is accepted and has no outcome yet.
type pendingPage struct {
	version    linkindex.Version
	submission *submission
	byteCount  int64
	// finish is the result of submission.admit.
	finish func(client.Timestamp)
	// firstFailure is zero until a transaction that the page waits for has failed.
	firstFailure time.Time
	// isBlocked reports that byteCount is charged to the batcher's blockedBytes,
	// and no longer to its queue and to the submission.
	isBlocked bool
	// isWritten reports that a transaction wrote the version, or may have. A retry after
	// an undetermined commit cannot tell the page's own write from a replay.
	isWritten bool
}

// submissionOutcome sums up the committed pages of a submission.
type submissionOutcome struct {
	timestamp            client.Timestamp
	committed, unchanged int64
}

// submission tracks the pages of one request. One goroutine calls submitPage and
// then waitForPages.
type submission struct {
	batcher  *batcher
	capacity *semaphore.Weighted
	// admit, if not nil, is service.admitExpansion.
	admit func(context.Context, linkindex.Version) (finish func(client.Timestamp), err error)

	mutex sync.Mutex
	// referenceCount is the number of pending pages, plus 1 until waitForPages.
	referenceCount int
	done           chan struct{}
	outcome        submissionOutcome
	failedCount    int
	firstErr       error
	// firstCommit is the least timestamp of the committed pages.
	firstCommit client.Timestamp
}

func (b *batcher) newSubmission() *submission {
	return &submission{
		batcher:        b,
		capacity:       semaphore.NewWeighted(b.limits.maxRequestBytes),
		referenceCount: 1,
		done:           make(chan struct{}),
	}
}

// submitPage queues version. It blocks while the queue or the submission's share
// of it is full, and fails only if ctx ends or admit refuses.
func (s *submission) submitPage(ctx context.Context, version linkindex.Version) (err error) {
	page := &pendingPage{version: version, submission: s, byteCount: int64(version.CountBytes() + pageOverheadBytes), finish: func(client.Timestamp) {}}
	if s.admit != nil {
		if page.finish, err = s.admit(ctx, version); err != nil {
			return err
		}
	}
	if err := s.acquireCapacity(ctx, page); err != nil {
		page.finish(0)
		return err
	}
	s.mutex.Lock()
	s.referenceCount++
	s.mutex.Unlock()
	s.batcher.addPage(page)
	return nil
}

func (s *submission) acquireCapacity(ctx context.Context, page *pendingPage) error {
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
func (s *submission) getCharges(page *pendingPage) (requestBytes, queueBytes int64) {
	limits := &s.batcher.limits
	return min(page.byteCount, limits.maxRequestBytes), min(page.byteCount, limits.maxQueuedBytes)
}

// releaseCapacity returns what submitPage acquired for page.
func (s *submission) releaseCapacity(page *pendingPage) {
	requestBytes, queueBytes := s.getCharges(page)
	s.capacity.Release(requestBytes)
	s.batcher.capacity.Release(queueBytes)
}

func (s *submission) recordCommit(timestamp client.Timestamp, isWritten bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outcome.timestamp = max(s.outcome.timestamp, timestamp)
	s.firstCommit = min(cmp.Or(s.firstCommit, timestamp), timestamp)
	s.outcome.committed++
	if !isWritten {
		s.outcome.unchanged++
	}
	s.releaseReference()
}

func (s *submission) recordFailure(page *pendingPage, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failedCount++
	// A retryable cause must not hide one that a retry cannot remove.
	if s.firstErr == nil || (isTransientError(s.firstErr) && !isTransientError(err)) {
		s.firstErr = fmt.Errorf("page %s: %w", page.version.GetURL(), err)
	}
	s.releaseReference()
}

func (s *submission) releaseReference() {
	if s.referenceCount--; s.referenceCount == 0 {
		close(s.done)
	}
}

// getError returns the failure of a page, or nil if none has failed so far.
func (s *submission) getError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.firstErr
}

// waitForPages returns nil only once every submitted page is committed.
func (s *submission) waitForPages(ctx context.Context) (submissionOutcome, error) {
	s.mutex.Lock()
	s.releaseReference()
	s.mutex.Unlock()
	select {
	case <-ctx.Done():
		return submissionOutcome{}, fmt.Errorf("wait until the pages are committed: %w", ctx.Err())
	case <-s.done:
	}
	if s.firstErr != nil {
		return submissionOutcome{}, fmt.Errorf("%d of %d page changes are not confirmed as committed: %w",
			s.failedCount, int64(s.failedCount)+s.outcome.committed, s.firstErr)
	}
	return s.outcome, nil
}
