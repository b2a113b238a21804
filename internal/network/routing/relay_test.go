package routing

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// testSelector runs test on a fake clock, with a list of three relays. No request is
// sent, so nothing is dialed.
func testSelector(t *testing.T, test func(*testing.T, *relaySelector)) {
	synctest.Test(t, func(t *testing.T) {
		selector := &relaySelector{}
		require.Nil(t, selector.selectRelay())
		list := &pb.RelayList{Version: 1}
		for nodeID := range uint64(3) {
			list.Relays = append(list.Relays, &pb.Relay{NodeId: nodeID + 1, Address: "127.0.0.1:0"})
		}
		selector.updateList(list)
		test(t, selector)
		selector.close()
		time.Sleep(timing.CoordinatorCallTimeout)
	})
}

func TestClientLeavesSlowRelayButNotForOracle(t *testing.T) {
	testSelector(t, func(t *testing.T, selector *relaySelector) {
		relay := selector.selectRelay()
		for range 100 {
			selector.recordResult(relay, relayTimeout, nil)
			selector.recordResult(relay, time.Millisecond, nil)
		}
		require.Same(t, relay, selector.selectRelay())
		for moveCount := range 10 {
			for range 1 << min(moveCount, maxMoveCount) {
				require.Same(t, relay, selector.selectRelay())
				time.Sleep(slowRelayDuration)
				selector.recordResult(relay, slowRelayDuration, nil)
			}
			next := selector.selectRelay()
			require.NotNil(t, next)
			require.NotEqual(t, relay.NodeId, next.NodeId)
			relay = next
		}
	})
}

func TestClientPausesRelaysAfterRepeatedFailures(t *testing.T) {
	testSelector(t, func(t *testing.T, selector *relaySelector) {
		first := selector.selectRelay()
		selector.recordResult(first, 0, errors.New("refused"))
		second := selector.selectRelay()
		require.NotEqual(t, first.NodeId, second.NodeId)
		selector.recordResult(second, 0, errors.New("refused"))
		require.Nil(t, selector.selectRelay())
		time.Sleep(minRelayPause)
		require.NotContains(t, []uint64{first.NodeId, second.NodeId}, selector.selectRelay().NodeId)
		_, timeout := selector.getTimeouts()
		require.Equal(t, 4*relayTimeout, timeout)
		selector.recordResult(selector.selectRelay(), time.Millisecond, nil)
		_, timeout = selector.getTimeouts()
		require.Equal(t, relayTimeout, timeout)

		selector.updateList(&pb.RelayList{})
		require.Nil(t, selector.selectRelay())
	})
}

func TestOnlyUnusuallyLateRequestIsHedged(t *testing.T) {
	testSelector(t, func(t *testing.T, selector *relaySelector) {
		const latency = 25 * time.Millisecond
		var callCount, pausedNodeID atomic.Uint64
		measureCall := func() (responder *pb.Relay, duration time.Duration) {
			startTime := time.Now()
			call := func(ctx context.Context, r *relayConnection, _ bool) (*pb.Relay, error) {
				if callCount.Add(1); r.NodeId == pausedNodeID.Load() {
					<-ctx.Done()
				}
				return r.Relay, cmp.Or(ctx.Err(), rpc.Sleep(ctx, latency))
			}
			responder = callRelay(t.Context(), selector, call)
			return responder, time.Since(startTime)
		}
		first, _ := measureCall()
		callCount.Store(0)
		for range 10 {
			responder, _ := measureCall()
			require.Equal(t, first, responder)
		}
		require.EqualValues(t, 10, callCount.Load())

		pausedNodeID.Store(first.NodeId)
		spare, duration := measureCall()
		require.NotEqual(t, first, spare)
		require.Equal(t, minHedgeDelay+(hedgeLatencyFactor+1)*latency, duration)
		responder, duration := measureCall()
		require.Equal(t, spare, responder)
		require.Equal(t, latency, duration)
	})
}
