package ingest

import (
	"context"
	"errors"
	"fmt"
	"math"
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
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/pacing"
	"github.com/cutwater/cutwater/linkindex"
)

func TestSteadyStreamIsSentOnceARoundAndAPageAfterAPauseAtOnce(t *testing.T) {
	for pageCount, interval := range map[int]time.Duration{1: 700 * time.Microsecond, 15: 10 * time.Millisecond, 200: 20 * time.Millisecond} {
		runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
			for range 3 * time.Second / interval {
				f.startRequest(pageCount, "a.com")
				time.Sleep(interval)
			}
			time.Sleep(testSchedule.GetPeriod())
			startTime := time.Now()
			require.NoError(t, f.sendRequest(1, "a.com"))
			require.Equal(t, writeLatency, time.Since(startTime))
			for _, sent := range f.sentBatches[len(f.sentBatches)-8 : len(f.sentBatches)-2] {
				require.True(t, sent.isPaced, "%d pages every %s", pageCount, interval)
				require.Equal(t, testSchedule.GetPeriod(), testSchedule.GetPhaseDelay(sent.sendTime, pacing.PhaseIngest))
			}
		})
	}
}

func TestSynchronousSendersDoNotWaitForARound(t *testing.T) {
	for _, senderCount := range []int{1, 8, 64, 500} {
		runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
			const requestCount = 30
			var senders sync.WaitGroup
			startTime := time.Now()
			for range senderCount {
				senders.Go(func() {
					for range requestCount {
						assert.NoError(t, f.sendRequest(1, "a.com"))
					}
				})
			}
			senders.Wait()
			maxDelay := min(time.Duration(senderCount-1)*delayPerPage, testSchedule.GetTick())
			require.LessOrEqual(t, time.Since(startTime)/(requestCount+1), maxDelay+writeLatency, "%d senders", senderCount)
			for _, sent := range f.sentBatches {
				require.False(t, sent.isPaced, "%d senders", senderCount)
			}
		})
	}
}

func TestSynchronousSendersDoNotWaitForEachOther(t *testing.T) {
	runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
		const senderCount, requestCount = 64, 100
		var senders sync.WaitGroup
		var totalLatency atomic.Int64
		for index := range senderCount {
			senders.Go(func() {
				for range requestCount {
					// The senders take up to 63 ms to prepare a request.
					time.Sleep(time.Duration(index) * time.Millisecond)
					startTime := time.Now()
					assert.NoError(t, f.sendRequest(10, "a.com"))
					totalLatency.Add(int64(time.Since(startTime)))
				}
			})
		}
		senders.Wait()
		require.Less(t, time.Duration(totalLatency.Load()/senderCount/requestCount), testSchedule.GetTick())
	})
}

func TestFullQueueRefusesNewRequestsAndFinishesAdmittedOnes(t *testing.T) {
	runBatcherTest(t, smallLimits, func(t *testing.T, f *fixture) {
		requests := []<-chan error{f.startRequest(200, "a.com")}
		require.NoError(t, f.CheckAdmission(), "one request must not fill the queue")
		for range 5 {
			requests = append(requests, f.startRequest(200, "b.com"))
		}
		requireOverloaded(t, f.CheckAdmission())
		require.LessOrEqual(t, f.getStatus().QueuedBytes, smallLimits.MaxQueuedBytes)
		for _, request := range requests {
			require.NoError(t, <-request)
		}
	})
}

func TestUnavailableShardDelaysOnlyItsPages(t *testing.T) {
	runBatcherTest(t, smallLimits, func(t *testing.T, f *fixture) {
		f.setFault(blockUntilDone)
		// More pages of the shard than all queues can hold do not stop the others.
		flood := f.startRequest(200, "flood.org", "b.com")
		for len(flood) == 0 {
			startTime := time.Now()
			require.NoError(t, f.CheckAdmission())
			require.NoError(t, f.sendRequest(3, "a.com"))
			require.Less(t, time.Since(startTime), 2*testSchedule.GetTick())
			require.LessOrEqual(t, f.getStatus().QueuedBytes, smallLimits.MaxBlockedBytes+smallLimits.MaxRequestBytes)
			time.Sleep(100 * time.Millisecond)
		}
		err := <-flood
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "200 of 400 page changes")
	})
}

func TestPagesOfAnUnavailableShardLeaveTheQueueOrFail(t *testing.T) {
	runBatcherTest(t, smallLimits, func(t *testing.T, f *fixture) {
		f.setFault(blockUntilDone)
		for range 8 {
			f.startRequest(15, "a.org", "a.com")
			time.Sleep(blockedPageAge + testSchedule.GetPeriod())
			require.NoError(t, f.CheckAdmission())
		}
		time.Sleep(smallLimits.WriteTimeout)
	})
}

func TestSlowClusterSlowsTheSendersAndFailsNoPage(t *testing.T) {
	runBatcherTest(t, smallLimits, func(t *testing.T, f *fixture) {
		f.setFault(func(ctx context.Context) error { return rpc.Sleep(ctx, 8*blockedPageAge) })
		require.NoError(t, f.sendRequest(500, "a.org"))
	})
}

// At 8 Mbit/s, the upload of such a page alone takes longer than WriteTimeout.
func TestLargePageHasTimeForItsUpload(t *testing.T) {
	runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
		change := &crawl.Change{URL: "http://a.org/", FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive}
		for index := range 12_000 {
			change.Links = append(change.Links, crawl.Link{URL: fmt.Sprintf("http://b.org/%05d/%s", index, strings.Repeat("x", 1000))})
		}
		version, err := linkindex.NewVersion(change)
		require.NoError(t, err)
		f.setFault(func(ctx context.Context) error { return rpc.Sleep(ctx, 12*time.Second) })
		submission := f.startSubmission()
		require.NoError(t, submission.SubmitPage(t.Context(), version))
		_, err = submission.WaitForPages(t.Context())
		require.NoError(t, err)
	})
}

// Each page is small, but their upload together takes three times WriteTimeout.
func TestPagesWaitBehindBacklogOnlyWhileItDrains(t *testing.T) {
	const pageCount, uploadDuration = 60, 500 * time.Millisecond
	for _, uploadCount := range []int64{pageCount, pageCount / 2} {
		runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
			var startedCount atomic.Int64
			f.setFault(func(ctx context.Context) error {
				if position := startedCount.Add(1); position <= uploadCount {
					return rpc.Sleep(ctx, time.Duration(position)*uploadDuration)
				}
				return blockUntilDone(ctx)
			})
			f.config.Expansion.windowBytes = 1 << 30
			f.config.Expansion.getProcessed = func(context.Context) (client.Timestamp, error) { return math.MaxUint64, nil }
			submission, startTime := f.startSubmission(), time.Now()
			for pageIndex := range pageCount {
				change := &crawl.Change{URL: fmt.Sprintf("http://a.org/%d", pageIndex), FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive}
				for linkIndex := range 500 {
					change.Links = append(change.Links, crawl.Link{URL: fmt.Sprintf("http://b.org/%05d/%s", linkIndex, strings.Repeat("x", 1000))})
				}
				version, err := linkindex.NewVersion(change)
				require.NoError(t, err)
				require.NoError(t, submission.SubmitPage(t.Context(), version))
			}
			_, err := submission.WaitForPages(t.Context())
			require.Equal(t, uploadCount, f.getStatus().Committed)
			if uploadCount == pageCount {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, client.ErrUnavailable)
				require.Less(t, time.Since(startTime), time.Duration(uploadCount)*uploadDuration+largeLimits.WriteTimeout+time.Second)
			}
		})
	}
}

func TestPagesOutlastShortRefusals(t *testing.T) {
	for _, cause := range []error{client.ErrUnavailable, client.ErrUndetermined, client.ErrOverloaded} {
		runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
			f.setFault(failWith(cause))
			time.AfterFunc(largeLimits.RetryTimeout/2, func() { f.setFault(nil) })
			require.NoError(t, f.sendRequest(50, "a.org", "a.com"))
		})
	}
}

func TestOverloadedShardRefusesOnlyItsNewRequestsWhilePagesWait(t *testing.T) {
	runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
		f.setFault(failWith(client.ErrOverloaded))
		request := f.startRequest(1, "a.org")
		time.Sleep(largeLimits.RetryTimeout / 2)
		startTime := time.Now()
		requireOverloaded(t, f.sendRequest(1, "b.org"))
		require.Zero(t, time.Since(startTime))
		require.NoError(t, f.CheckAdmission())
		require.NoError(t, f.sendRequest(10, "a.com"))
		require.ErrorIs(t, <-request, client.ErrOverloaded)
		f.setFault(nil)
		require.NoError(t, f.sendRequest(1, "b.org"))
	})
}

func TestOverloadSlowsRequestThatBeganEarlier(t *testing.T) {
	runBatcherTest(t, smallLimits, func(t *testing.T, f *fixture) {
		f.setFault(failWith(client.ErrOverloaded))
		time.AfterFunc(smallLimits.RetryTimeout/2, func() { f.setFault(nil) })
		require.NoError(t, f.sendRequest(100, "a.org", "a.com"))
	})
}

func TestLastingErrorFailsOnlyItsPageAndIsNotRetried(t *testing.T) {
	for _, cause := range []error{errors.New("stored version is corrupt"), client.ErrDiskFull} {
		runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
			f.setFault(failWith(cause))
			startTime := time.Now()
			require.EqualError(t, f.sendRequest(1, "a.com", "a.org", "b.com"), "1 of 3 page changes are not confirmed as committed: page http://a.org/1: "+cause.Error())
			require.Less(t, time.Since(startTime), retryDelay)
		})
	}
}

func TestShutdownAcknowledgesNoUncommittedPage(t *testing.T) {
	runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
		f.setFault(blockUntilDone)
		request, cause := f.startRequest(20, "a.org"), errors.New("gateway is shutting down")
		f.cancel(cause)
		require.ErrorIs(t, <-request, cause)
		require.Zero(t, f.getStatus().Committed)
	})
}

func TestFullBatchesArePacedUnlessTheyAreLessThanATickApart(t *testing.T) {
	const batchPageCount = 250
	for batchInterval, isPaced := range map[time.Duration]bool{2 * testSchedule.GetTick(): true, testSchedule.GetTick() / 2: false} {
		runBatcherTest(t, largeLimits, func(t *testing.T, f *fixture) {
			f.startRequest(1, "a.com")
			synctest.Wait()
			pageBytes := f.getStatus().QueuedBytes
			f.mutex.Lock()
			f.config.AdmissionBytes = 4 * batchPageCount * pageBytes
			f.mutex.Unlock()
			for range time.Second * batchPageCount / batchInterval {
				f.startRequest(1, "a.com")
				time.Sleep(batchInterval / batchPageCount)
			}
			time.Sleep(testSchedule.GetPeriod())
			fullCount := 0
			for index := len(f.sentBatches) / 2; index < len(f.sentBatches)-1; index++ {
				sent := f.sentBatches[index]
				isScheduled := testSchedule.GetPhaseDelay(sent.sendTime, pacing.PhaseIngest) == testSchedule.GetPeriod()
				if !isScheduled && sent.sendTime.Sub(f.sentBatches[index-1].sendTime) == batchInterval {
					require.Equal(t, isPaced, sent.isPaced, "batches %s apart", batchInterval)
					fullCount++
				}
			}
			require.Positive(t, fullCount)
		})
	}
}
