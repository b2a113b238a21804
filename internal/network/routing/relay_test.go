package routing

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// testSelector runs test on a fake clock, with a list of three relays. No request is
// sent, so nothing is dialed.
func testSelector(t *testing.T, test func(*testing.T, *relaySelector)) {
	synctest.Test(t, func(t *testing.T) {
		selector := &relaySelector{}
		require.Nil(t, selector.selectRelay(nil))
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
		relay := selector.selectRelay(nil)
		for range 100 {
			selector.recordResult(relay, relayTimeout, nil)
			selector.recordResult(relay, time.Millisecond, nil)
		}
		require.Same(t, relay, selector.selectRelay(nil))
		for moveCount := range 10 {
			for range 1 << min(moveCount, maxMoveCount) {
				require.Same(t, relay, selector.selectRelay(nil))
				time.Sleep(slowRelayDuration)
				selector.recordResult(relay, slowRelayDuration, nil)
			}
			next := selector.selectRelay(nil)
			require.NotNil(t, next)
			require.NotEqual(t, relay.NodeId, next.NodeId)
			relay = next
		}
	})
}

func TestClientPausesRelaysAfterRepeatedFailures(t *testing.T) {
	testSelector(t, func(t *testing.T, selector *relaySelector) {
		first := selector.selectRelay(nil)
		selector.recordResult(first, 0, errors.New("refused"))
		second := selector.selectRelay(nil)
		require.NotEqual(t, first.NodeId, second.NodeId)
		selector.recordResult(second, 0, errors.New("refused"))
		require.Nil(t, selector.selectRelay(nil))
		time.Sleep(minRelayPause)
		require.NotContains(t, []uint64{first.NodeId, second.NodeId}, selector.selectRelay(nil).NodeId)
		require.Equal(t, 4*relayTimeout, selector.getTimeout())
		selector.recordResult(selector.selectRelay(nil), time.Millisecond, nil)
		require.Equal(t, relayTimeout, selector.getTimeout())

		selector.updateList(&pb.RelayList{})
		require.Nil(t, selector.selectRelay(nil))
	})
}
