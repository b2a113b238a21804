package gateway

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/rpc"
)

// simulatedIndex indexes requests in order of commit, each in serviceTime, and shows
// the result simulatedLatency later. A request's timestamp is its number.
type simulatedIndex struct {
	mutex       sync.Mutex
	serviceTime time.Duration
	finishTimes []time.Time
	maxDelay    time.Duration
}

const simulatedLatency = 300 * time.Millisecond

func (x *simulatedIndex) commitRequest() client.Timestamp {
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

// measureLoad returns the fraction of the capacity that is used over duration, and
// the greatest delay of a request.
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

func TestBulkWindowsFillTheCapacityWithoutABacklog(t *testing.T) {
	for _, gatewayCount := range []int{1, 8} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			index := &simulatedIndex{serviceTime: 5 * time.Millisecond}
			for range gatewayCount {
				window := newBulkWindow(ctx, index.getProcessed, minBulkWindowBytes)
				for range 16 {
					go func() {
						for rpc.Sleep(ctx, time.Millisecond) == nil {
							if admitted, err := window.admitRequest(ctx, 1<<20); err == nil {
								admitted.commitTimestamp = index.commitRequest()
								window.finishRequest(admitted)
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
				require.Less(t, maxDelay, bulkTargetDelay*5/4, "%d gateways, service time %s", gatewayCount, serviceTime)
			}
		})
	}
}

func TestBulkWindowRefusesAfterItsTimeoutAndReusesTheRoomOfAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newBulkWindow(t.Context(), nil, minBulkWindowBytes)
		oversized, err := window.admitRequest(t.Context(), 2*initialBulkWindowBytes)
		require.NoError(t, err)
		_, err = window.admitRequest(t.Context(), 1)
		require.Equal(t, api.CodeOverloaded, classifyError(t.Context(), err).Code)
		window.finishRequest(oversized)
		_, err = window.admitRequest(t.Context(), initialBulkWindowBytes)
		require.NoError(t, err)
	})
}

func TestBulkRequestWaitsForTheIndexAndALiveOneDoesNot(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	gateway := startGateway(t, cluster, defaultIngestLimits)
	body := sampleLines[0] + strings.Repeat(" ", initialBulkWindowBytes)
	_, err := gateway.IngestWithPriority(t.Context(), []byte(body), api.PriorityBulk)
	require.NoError(t, err)
	gateway.requireRefusal(api.CodeTimeout, http.MethodPost, "/v1/ingest?priority=bulk&timeout=200ms", body)
	_, err = gateway.IngestWithPriority(t.Context(), []byte(body), api.PriorityLive)
	require.NoError(t, err)

	startWorker(t, cluster)
	_, err = gateway.IngestWithPriority(t.Context(), []byte(body), api.PriorityBulk)
	require.NoError(t, err)

	gateway.requireRefusal(api.CodeInvalidRequest, http.MethodPost, "/v1/ingest?priority=low", sampleLines[0])
	gateway.requireRefusal(api.CodeInvalidRequest, http.MethodPost, "/v1/ingest?priority=bulk", strings.Repeat(" ", api.MaxBulkBodyBytes+1))
}
