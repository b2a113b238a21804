package gateway

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
)

func newStoreStatus(id string, uptimeMilliseconds int64, notifiedCount uint64) admin.StoreStatus {
	return admin.StoreStatus{ID: id, UptimeMilliseconds: uptimeMilliseconds, Events: map[string]uint64{
		"notified_changes.links": notifiedCount, "notified_changes.other": 7 * notifiedCount,
	}}
}

func TestRatesFollowEachStoresOwnClock(t *testing.T) {
	earlier := newStoreStatus("a", 10_000, 500)
	for name, testCase := range map[string]struct {
		previous, current []admin.StoreStatus
		expected          *api.Rates
	}{
		"heartbeats at different times": {
			[]admin.StoreStatus{earlier, newStoreStatus("b", 3000, 0)},
			[]admin.StoreStatus{newStoreStatus("a", 10_500, 550), newStoreStatus("b", 4500, 30)}, &api.Rates{Ingested: 120},
		},
		"restart":                       {[]admin.StoreStatus{earlier}, []admin.StoreStatus{newStoreStatus("a", 500, 600)}, &api.Rates{Ingested: 1200}},
		"restart with a greater uptime": {[]admin.StoreStatus{earlier}, []admin.StoreStatus{newStoreStatus("a", 20_000, 100)}, &api.Rates{Ingested: 5}},
		"silent store and new store":    {[]admin.StoreStatus{earlier}, []admin.StoreStatus{earlier, newStoreStatus("b", 500, 5)}, &api.Rates{Ingested: 10}},
		"no heartbeat":                  {[]admin.StoreStatus{earlier}, []admin.StoreStatus{earlier}, nil},
		"new coordinator":               {[]admin.StoreStatus{earlier}, []admin.StoreStatus{{ID: "a"}}, nil},
		"first heartbeat to it":         {[]admin.StoreStatus{{ID: "a"}}, []admin.StoreStatus{earlier}, nil},
	} {
		var previous []api.StoreOverview
		for _, store := range testCase.previous {
			previous = append(previous, api.StoreOverview{StoreStatus: store})
		}
		rates, _ := computeRates(&clusterSample{overview: api.OverviewResponse{Stores: previous}}, testCase.current, time.Second)
		require.Equal(t, testCase.expected, rates, name)
	}
}

func TestRatesAreSteadyAndCountEachBurstExactly(t *testing.T) {
	const heartbeatMilliseconds, burstCount = 600, 5000
	for burstMilliseconds := int64(5000); burstMilliseconds < 8000; burstMilliseconds += 300 {
		var sample *clusterSample
		for milliseconds := int64(1000); milliseconds <= 12_000; milliseconds += 1000 {
			uptime := milliseconds - milliseconds%heartbeatMilliseconds
			count := uint64(uptime)
			if uptime >= burstMilliseconds {
				count += burstCount
			}
			sample = newClusterSample(&api.StatusResponse{Cluster: &admin.Status{Stores: []admin.StoreStatus{newStoreStatus("a", uptime, count)}}}, time.UnixMilli(milliseconds), sample)
		}
		var excessCount float64
		for _, point := range sample.overview.Samples[1:] {
			if excessCount += point.PerSecond.Ingested - 1000; point.UnixMilliseconds < burstMilliseconds {
				require.InDelta(t, 1000, point.PerSecond.Ingested, 0.01)
			}
		}
		require.InDelta(t, burstCount, excessCount, 0.01, "burst at %d ms", burstMilliseconds)
	}
}

// The clock of a synctest bubble is virtual, so its sleeps take no time.
func TestSamplerReadsOnlyOnRequestAndOncePerInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, readCount, shardCount := time.Now(), 0, 10
		var readErr error
		sampler := sampler{readStatus: func(context.Context) (*api.StatusResponse, error) {
			readCount++
			time.Sleep(10 * time.Millisecond)
			uptime := time.Since(startTime).Milliseconds()
			return &api.StatusResponse{Cluster: &admin.Status{
				Stores: []admin.StoreStatus{newStoreStatus("a", uptime, uint64(uptime))}, Shards: make([]admin.ShardStatus, shardCount),
			}}, readErr
		}}
		listSamplesIn := func(delay time.Duration) []api.Sample {
			time.Sleep(delay)
			sample, err := sampler.getSample(t.Context())
			require.NoError(t, err)
			return sample.overview.Samples
		}

		var viewers sync.WaitGroup
		for index := range 100 {
			viewers.Go(func() { listSamplesIn(time.Duration(index) * time.Millisecond) })
		}
		viewers.Wait()
		require.Equal(t, 1, readCount)
		require.Equal(t, &api.Rates{Ingested: 1000}, listSamplesIn(time.Second)[1].PerSecond)

		afterPause := listSamplesIn(10 * time.Minute)
		require.Equal(t, []int{3, 3}, []int{readCount, len(afterPause)})
		require.Nil(t, afterPause[2].PerSecond)
		shardCount = 20_000
		require.Len(t, listSamplesIn(10*time.Minute), 2)
		require.Len(t, listSamplesIn(4*time.Second), 2)
		require.Len(t, listSamplesIn(time.Second), 3)

		// A viewer that leaves does not fail the others.
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := sampler.getSample(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Len(t, listSamplesIn(0), 4)

		time.Sleep(5 * time.Second)
		readErr = errors.New("no coordinator")
		_, err = sampler.getSample(t.Context())
		require.ErrorIs(t, err, readErr)
	})
}
