package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/linkindex"
)

// The tests in this file run on the virtual clock of package synctest.

const transactionLatency = 5 * time.Millisecond

// scriptedStore is a pageStore with one shard for "com" and one for "org".
type scriptedStore struct {
	t     *testing.T
	mutex sync.Mutex
	// A transaction with a URL that contains faultyText returns fault(ctx).
	faultyText string
	fault      func(context.Context) error

	// findConflicts, unless nil, returns the keys on which TryWritePages conflicts.
	findConflicts func([]linkindex.Version) []client.Key

	runningURLs map[string]bool
	// commits holds the URLs of each committed transaction; its timestamp is index+1.
	commits [][]string
}

func (s *scriptedStore) setFault(faultyText string, fault func(context.Context) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.faultyText, s.fault = faultyText, fault
}

func failWith(err error) func(context.Context) error {
	return func(context.Context) error { return err }
}

func blockUntilDone(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func (s *scriptedStore) WritePages(ctx context.Context, versions []linkindex.Version) (linkindex.WriteResult, error) {
	result := linkindex.WriteResult{IsWritten: make([]bool, len(versions))}
	var urls []string
	fault := failWith(nil)
	s.mutex.Lock()
	for index, version := range versions {
		url := version.GetURL()
		if result.IsWritten[index] = !slices.Contains(urls, url); !result.IsWritten[index] {
			continue
		}
		assert.False(s.t, s.runningURLs[url], "%s is in two transactions", url)
		s.runningURLs[url], urls = true, append(urls, url)
		if s.fault != nil && strings.Contains(url, s.faultyText) {
			fault = s.fault
		}
	}
	s.mutex.Unlock()

	<-time.After(transactionLatency)
	err := fault(ctx)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, url := range urls {
		delete(s.runningURLs, url)
	}
	if err != nil {
		return linkindex.WriteResult{}, err
	}
	s.commits = append(s.commits, urls)
	result.Timestamp = client.Timestamp(len(s.commits))
	return result, nil
}

func (s *scriptedStore) TryWritePages(ctx context.Context, versions []linkindex.Version) (linkindex.WriteResult, error) {
	if s.findConflicts != nil {
		if keys := s.findConflicts(versions); len(keys) > 0 {
			return linkindex.WriteResult{}, &client.ConflictError{Keys: keys}
		}
	}
	return s.WritePages(ctx, versions)
}

func (s *scriptedStore) ListPageRanges(context.Context) ([]client.Range, error) {
	return []client.Range{{End: "d"}, {Start: "d"}}, nil
}

func (s *scriptedStore) listCommits() [][]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.commits)
}

type batcherFixture struct {
	*batcher
	t      *testing.T
	store  *scriptedStore
	cancel context.CancelCauseFunc
}

// runBatcherTest also checks that test leaves no capacity charged.
func runBatcherTest(t *testing.T, limits ingestLimits, test func(*testing.T, *batcherFixture)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		store := &scriptedStore{t: t, runningURLs: map[string]bool{}}
		f := &batcherFixture{batcher: newBatcher(ctx, store, func() int { return 1 }, limits), t: t, store: store, cancel: cancel}
		defer f.waitForTransactions()
		defer cancel(errShuttingDown)
		test(t, f)
		synctest.Wait()
		require.Zero(t, f.getStatus().QueuedBytes)
		require.True(t, f.capacity.TryAcquire(limits.maxQueuedBytes))
		require.Empty(t, f.batchByRow)
	})
}

type requestResult struct {
	submissionOutcome
	err error
}

// startRequest submits a tombstone for each of urls and returns once the request
// is blocked.
func (f *batcherFixture) startRequest(urls ...string) <-chan requestResult {
	results := make(chan requestResult, 1)
	go func() {
		submission := f.newSubmission()
		for _, url := range urls {
			version, err := linkindex.NewVersion(&crawl.Change{URL: url, FetchedAt: time.Unix(1, 0), Kind: crawl.KindDeleted})
			assert.NoError(f.t, err)
			assert.NoError(f.t, submission.submitPage(context.Background(), version))
		}
		outcome, err := submission.waitForPages(context.Background())
		results <- requestResult{outcome, err}
	}()
	synctest.Wait()
	return results
}

func buildURLs(host string, count int) []string {
	urls := make([]string, count)
	for index := range urls {
		urls[index] = fmt.Sprintf("http://%s/%d", host, index)
	}
	return urls
}

func requireErrorCode(t *testing.T, code string, err error) api.Error {
	t.Helper()
	var failure *api.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, code, failure.Code, failure.Message)
	require.Equal(t, api.GetStatusCode(code), failure.StatusCode)
	return *failure
}

func TestIdleBatcherStartsAtOnceAndBusyBatcherSharesTransactions(t *testing.T) {
	runBatcherTest(t, defaultIngestLimits, func(t *testing.T, f *batcherFixture) {
		urls := buildURLs("a.com", 4)
		var requests []<-chan requestResult
		for _, url := range urls {
			requests = append(requests, f.startRequest(url))
		}
		for index, request := range requests {
			require.Equal(t, requestResult{submissionOutcome: submissionOutcome{timestamp: client.Timestamp(min(index+1, 2)), committed: 1}}, <-request)
		}
		require.Equal(t, [][]string{urls[:1], urls[1:]}, f.store.listCommits())
	})
}

func TestBatchesStayWithinLimits(t *testing.T) {
	byPages, byBytes := defaultIngestLimits, defaultIngestLimits
	byPages.maxBatchPages, byBytes.maxBatchBytes = 10, 10*pageOverheadBytes
	for _, limits := range []ingestLimits{byPages, byBytes} {
		runBatcherTest(t, limits, func(t *testing.T, f *batcherFixture) {
			urls := buildURLs("a.com", 500)
			request := f.startRequest(urls...)
			f.mutex.Lock()
			runningCount := f.shared.runningCount
			f.mutex.Unlock()
			require.Equal(t, limits.maxTransactions, runningCount)
			require.NoError(t, (<-request).err)
			for _, commit := range f.store.listCommits() {
				require.LessOrEqual(t, len(commit), 10)
			}
			require.ElementsMatch(t, urls, slices.Concat(f.store.listCommits()...))
		})
	}
}

// scriptedStore fails the test if two running transactions share a URL.
func TestOneURLIsNeverInTwoTransactions(t *testing.T) {
	limits := defaultIngestLimits
	limits.maxBatchPages = 4
	runBatcherTest(t, limits, func(t *testing.T, f *batcherFixture) {
		var requests []<-chan requestResult
		for range 10 {
			requests = append(requests, f.startRequest(slices.Repeat(buildURLs("a.com", 7), 5)...))
		}
		for _, request := range requests {
			result := <-request
			require.NoError(t, result.err)
			require.EqualValues(t, 35, result.committed)
		}
	})
}

func TestFullQueueRefusesNewRequestsAndFinishesAdmittedOnes(t *testing.T) {
	limits := defaultIngestLimits
	limits.maxRequestBytes, limits.admissionBytes, limits.maxQueuedBytes = 4000, 6000, 10_000
	runBatcherTest(t, limits, func(t *testing.T, f *batcherFixture) {
		requests := []<-chan requestResult{f.startRequest(buildURLs("a.com", 200)...)}
		require.NoError(t, f.checkAdmission(), "one request must not fill the queue")
		for index := range 5 {
			requests = append(requests, f.startRequest(buildURLs(fmt.Sprintf("b%d.com", index), 200)...))
		}
		requireErrorCode(t, api.CodeOverloaded, f.checkAdmission())
		require.LessOrEqual(t, f.getStatus().QueuedBytes, limits.maxQueuedBytes)
		for _, request := range requests {
			require.EqualValues(t, 200, (<-request).committed)
		}
		require.NoError(t, f.checkAdmission())
	})
}

func TestUnavailableShardDelaysOnlyItsPages(t *testing.T) {
	limits := defaultIngestLimits
	limits.admissionBytes, limits.maxQueuedBytes, limits.maxBlockedBytes = 5000, 10_000, 30_000
	for name, fault := range map[string]func(context.Context) error{"error": failWith(client.ErrUnavailable), "no reply": blockUntilDone} {
		t.Run(name, func(t *testing.T) {
			runBatcherTest(t, limits, func(t *testing.T, f *batcherFixture) {
				f.store.setFault(".org/", fault)
				// The first request keeps the lane busy, so the next two share a transaction.
				f.startRequest("http://first.com/")
				healthy, affected := f.startRequest("http://a.com/"), f.startRequest("http://b.com/", "http://b.org/")
				<-time.After(2 * limits.minTransactionTimeout)
				require.Len(t, healthy, 1)
				require.NoError(t, (<-healthy).err)
				require.Empty(t, affected)
				require.ErrorIs(t, (<-affected).err, client.ErrUnavailable)

				// More pages of the shard than all queues can hold do not stop the others.
				flood := f.startRequest(append(buildURLs("flood.org", 1000), "http://last.com/")...)
				require.NoError(t, f.checkAdmission())
				require.LessOrEqual(t, f.getStatus().QueuedBytes, limits.maxBlockedBytes+limits.admissionBytes)
				require.NoError(t, (<-f.startRequest(buildURLs("c.com", 100)...)).err)
				require.Empty(t, flood)
				require.ErrorContains(t, (<-flood).err, "1000 of 1001 page changes")
				require.Subset(t, slices.Concat(f.store.listCommits()...), []string{"http://b.com/", "http://last.com/"})

				f.store.setFault("", nil)
				require.NoError(t, (<-f.startRequest("http://b.org/")).err)
				synctest.Wait()
				require.Empty(t, f.isolated)
			})
		})
	}
}

func TestSlowClusterRaisesTheTimeoutInsteadOfFailingPages(t *testing.T) {
	runBatcherTest(t, defaultIngestLimits, func(t *testing.T, f *batcherFixture) {
		var timeoutCount atomic.Int64
		f.store.setFault("", func(ctx context.Context) error {
			select {
			case <-time.After(3 * f.limits.minTransactionTimeout):
			case <-ctx.Done():
				timeoutCount.Add(1)
			}
			return ctx.Err()
		})
		for range 20 {
			require.NoError(t, (<-f.startRequest("http://a.com/")).err)
		}
		require.Positive(t, timeoutCount.Swap(0))
		require.NoError(t, (<-f.startRequest("http://a.com/")).err)
		require.Zero(t, timeoutCount.Load())
	})
}

// Only a transaction on both shards is slow, so the isolated lanes never time out.
func TestFastIsolatedLanesDoNotKeepTheTimeoutLow(t *testing.T) {
	runBatcherTest(t, defaultIngestLimits, func(t *testing.T, f *batcherFixture) {
		var timeoutCount atomic.Int64
		f.store.setFault(".org/", func(ctx context.Context) error {
			f.mutex.Lock()
			isOnBothShards := len(f.isolated) == 0
			f.mutex.Unlock()
			if isOnBothShards && rpc.Sleep(ctx, 3*f.limits.minTransactionTimeout) != nil {
				timeoutCount.Add(1)
			}
			return ctx.Err()
		})
		for range 20 {
			// The first request keeps the lane busy, so the next two pages share a transaction.
			f.startRequest("http://first.com/")
			require.NoError(t, (<-f.startRequest("http://a.com/", "http://a.org/")).err)
		}
		require.EqualValues(t, 2, timeoutCount.Load())
	})
}

func TestContendedPageRunsApartFromItsBatch(t *testing.T) {
	runBatcherTest(t, defaultIngestLimits, func(t *testing.T, f *batcherFixture) {
		urls := buildURLs("a.com", 8)
		f.store.findConflicts = func(versions []linkindex.Version) (keys []client.Key) {
			for _, version := range versions {
				if version.GetURL() == urls[0] {
					keys = append(keys, client.Key{Row: version.GetRow()})
				}
			}
			return keys
		}
		f.startRequest("http://first.com/")
		require.EqualValues(t, len(urls), (<-f.startRequest(urls...)).committed)
		require.Equal(t, [][]string{urls[1:], urls[:1]}, f.store.listCommits()[1:])
	})
}

func TestBatchThatKeepsConflictingIsHalved(t *testing.T) {
	runBatcherTest(t, defaultIngestLimits, func(t *testing.T, f *batcherFixture) {
		f.store.findConflicts = func(versions []linkindex.Version) []client.Key {
			if len(versions) > 4 {
				return []client.Key{{Row: versions[0].GetRow()}}
			}
			return nil
		}
		urls := buildURLs("a.com", 10)
		f.startRequest("http://first.com/")
		require.EqualValues(t, len(urls), (<-f.startRequest(urls...)).committed)
		require.Equal(t, [][]string{urls[2:6], urls[6:], urls[1:2], urls[:1]}, f.store.listCommits()[1:])
	})
}

func TestPagesOutlastShortFailures(t *testing.T) {
	for _, cause := range []error{client.ErrUnavailable, client.ErrUndetermined, client.ErrOverloaded} {
		runBatcherTest(t, defaultIngestLimits, func(t *testing.T, f *batcherFixture) {
			f.store.setFault(".org/", failWith(cause))
			time.AfterFunc(f.limits.retryTimeout/2, func() { f.store.setFault("", nil) })
			result := <-f.startRequest(slices.Concat(buildURLs("a.org", 50), buildURLs("a.com", 50))...)
			require.NoError(t, result.err)
			require.EqualValues(t, 100, result.committed)
		})
	}
}

func TestOverloadedShardRefusesNewRequestsWhilePagesWait(t *testing.T) {
	runBatcherTest(t, defaultIngestLimits, func(t *testing.T, f *batcherFixture) {
		f.store.setFault(".org/", failWith(client.ErrOverloaded))
		request := f.startRequest("http://a.org/")
		<-time.After(f.limits.retryTimeout / 2)
		requireErrorCode(t, api.CodeOverloaded, f.checkAdmission())
		requireErrorCode(t, api.CodeOverloaded, classifyError(t.Context(), (<-request).err))
		require.NoError(t, f.checkAdmission())
	})
}

func TestPermanentErrorFailsOnlyItsPage(t *testing.T) {
	runBatcherTest(t, defaultIngestLimits, func(t *testing.T, f *batcherFixture) {
		cause := errors.New("stored version is corrupt")
		f.store.setFault("corrupt", failWith(cause))
		before, affected, after := f.startRequest(buildURLs("a.com", 20)...), f.startRequest("http://corrupt.com/"), f.startRequest(buildURLs("b.com", 20)...)
		require.NoError(t, (<-before).err)
		require.NoError(t, (<-after).err)
		failure := requireErrorCode(t, api.CodeInternal, classifyError(t.Context(), (<-affected).err))
		require.Contains(t, failure.Message, "page http://corrupt.com/: stored version is corrupt")
	})
}

func TestShutdownAcknowledgesNoUncommittedPage(t *testing.T) {
	runBatcherTest(t, defaultIngestLimits, func(t *testing.T, f *batcherFixture) {
		f.store.setFault("", blockUntilDone)
		request := f.startRequest(buildURLs("a.com", 20)...)
		f.cancel(errShuttingDown)
		requireErrorCode(t, api.CodeUnavailable, classifyError(t.Context(), (<-request).err))
		require.Empty(t, f.store.listCommits())
	})
}

// lostReplyStore commits its first transaction, but the reply does not arrive in time.
type lostReplyStore struct{ *scriptedStore }

func (s lostReplyStore) WritePages(ctx context.Context, versions []linkindex.Version) (linkindex.WriteResult, error) {
	result, err := s.scriptedStore.WritePages(ctx, versions)
	if result.Timestamp == 1 {
		return result, errors.Join(client.ErrUndetermined, blockUntilDone(ctx))
	}
	clear(result.IsWritten)
	return result, err
}

func TestPageWrittenByUndeterminedCommitIsNotUnchanged(t *testing.T) {
	runBatcherTest(t, defaultIngestLimits, func(t *testing.T, f *batcherFixture) {
		f.batcher.store = lostReplyStore{f.store}
		for expectedUnchanged := range int64(2) {
			result := <-f.startRequest("http://a.com/")
			require.NoError(t, result.err)
			require.Equal(t, []int64{1, expectedUnchanged, expectedUnchanged}, []int64{result.committed, result.unchanged, f.getStatus().Unchanged})
		}
	})
}
