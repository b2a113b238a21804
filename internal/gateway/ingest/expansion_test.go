package ingest

import (
	"context"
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
)

// simulatedIndex indexes pages in order of commit, each in serviceTime, and shows
// the result simulatedLatency later. A page's timestamp is its number.
type simulatedIndex struct {
	mutex       sync.Mutex
	serviceTime time.Duration
	finishTimes []time.Time
	maxDelay    time.Duration
}

const simulatedLatency = 300 * time.Millisecond

func (x *simulatedIndex) commitPage() client.Timestamp {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	startTime := time.Now()
	if count := len(x.finishTimes); count > 0 && x.finishTimes[count-1].After(startTime) {
		startTime = x.finishTimes[count-1]
	}
	x.finishTimes = append(x.finishTimes, startTime.Add(x.serviceTime))
	x.maxDelay = max(x.maxDelay, time.Until(startTime)+x.serviceTime+simulatedLatency)
	return client.Timestamp(len(x.finishTimes))
}

func (x *simulatedIndex) getProcessed(context.Context) (processed client.Timestamp, _ error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for int(processed) < len(x.finishTimes) && time.Since(x.finishTimes[processed]) >= simulatedLatency {
		processed++
	}
	return processed, nil
}

func (x *simulatedIndex) getRowProgress(ctx context.Context, _ string) (client.Progress, error) {
	processed, err := x.getProcessed(ctx)
	return client.Progress{Processed: processed}, err
}

// measureLoad returns the fraction of the capacity that is used over duration, and
// the greatest delay of a page.
func (x *simulatedIndex) measureLoad(serviceTime, duration time.Duration) (utilization float64, maxDelay time.Duration) {
	x.mutex.Lock()
	x.serviceTime, x.maxDelay = serviceTime, 0
	earlierCount := len(x.finishTimes)
	x.mutex.Unlock()
	time.Sleep(duration)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return float64(len(x.finishTimes)-earlierCount) * serviceTime.Seconds() / duration.Seconds(), x.maxDelay
}

func TestExpansionWindowsFillTheCapacityWithoutABacklog(t *testing.T) {
	for _, gatewayCount := range []int{1, 8} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			index := &simulatedIndex{serviceTime: 5 * time.Millisecond}
			for range gatewayCount {
				window := NewExpansionWindow(ctx, index.getProcessed, index.getRowProgress)
				for range 16 {
					go func() {
						for rpc.Sleep(ctx, time.Millisecond) == nil {
							if admitted, err := window.admitPage(ctx, "", minWindowBytes); err == nil {
								window.finishPage(admitted, index.commitPage())
							}
						}
					}()
				}
			}
			// Live traffic takes three quarters of the capacity, and returns it.
			for _, serviceTime := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 5 * time.Millisecond} {
				index.measureLoad(serviceTime, 20*time.Second)
				utilization, maxDelay := index.measureLoad(serviceTime, 20*time.Second)
				require.Greater(t, utilization, 0.95, "%d gateways, service time %s", gatewayCount, serviceTime)
				require.Less(t, maxDelay, targetIndexingDelay*5/4, "%d gateways, service time %s", gatewayCount, serviceTime)
			}
		})
	}
}

func TestExpansionWindowRefusesAfterItsTimeoutAndReusesTheRoomOfAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := NewExpansionWindow(t.Context(), nil, nil)
		oversized, err := window.admitPage(t.Context(), "", 2*minWindowBytes)
		require.NoError(t, err)
		_, err = window.admitPage(t.Context(), "", ordinaryExpandedBytes+1)
		requireOverloaded(t, err)
		window.finishPage(oversized, 0)
		_, err = window.admitPage(t.Context(), "", minWindowBytes)
		require.NoError(t, err)
	})
}

func TestExpansionsInProgressAreBounded(t *testing.T) {
	const slotCount = 2
	runBatcherTest(t, Limits{MaxQueuedBytes: slotCount * crawl.MaxLinkBytesPerPage}, func(t *testing.T, f *fixture) {
		var startedCount atomic.Int64
		var calls sync.WaitGroup
		release := make(chan struct{})
		for range 4 * slotCount {
			calls.Go(func() {
				assert.NoError(t, f.startSubmission().RunWithExpansionSlot(t.Context(), func() error {
					startedCount.Add(1)
					<-release
					return nil
				}))
			})
		}
		synctest.Wait()
		assert.EqualValues(t, slotCount, startedCount.Load())
		close(release)
		calls.Wait()
		require.EqualValues(t, 4*slotCount, startedCount.Load())
	})
}

func TestMostlyFreeWindowPollsLargeClusterRarelyAndKeepsItsSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const storeCount, duration, windowBytes = 400, time.Minute, 100 * minWindowBytes
		index, pollCount := &simulatedIndex{}, 0
		window := NewExpansionWindow(t.Context(), func(ctx context.Context) (client.Timestamp, error) {
			pollCount++
			return index.getProcessed(ctx)
		}, index.getRowProgress)
		window.CountStores, window.windowBytes = func() int { return storeCount }, windowBytes
		for range duration / minPollPause {
			admitted, err := window.admitPage(t.Context(), "", 2*ordinaryExpandedBytes)
			require.NoError(t, err)
			window.finishPage(admitted, index.commitPage())
			time.Sleep(minPollPause)
		}
		time.Sleep(duration)
		window.mutex.Lock()
		defer window.mutex.Unlock()
		require.LessOrEqual(t, pollCount, int(duration/(storeCount*freePollPausePerStore))+2)
		require.Zero(t, window.usedBytes)
		require.EqualValues(t, windowBytes, window.windowBytes)
	})
}
