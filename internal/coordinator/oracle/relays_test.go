package oracle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestRelayCountFollowsLoad(t *testing.T) {
	var stores []*pb.Relay
	for nodeID := range uint64(400) {
		stores = append(stores, &pb.Relay{NodeId: nodeID + 1})
	}
	var planner relayPlanner
	now := time.Unix(1, 0)
	listStores := func() []*pb.Relay { return stores }
	require.Nil(t, planner.recordLoad(&pb.TimestampRequest{}, now, listStores), "a new term must not replace the clients' lists")
	recordWindow := func(clientCount, requestCount uint64) *pb.RelayList {
		now = now.Add(loadWindow)
		return planner.recordLoad(&pb.TimestampRequest{ClientCount: clientCount, RequestCount: requestCount}, now, listStores)
	}
	for _, step := range []struct {
		description               string
		clientCount, requestCount uint64
		expectedCount             int
	}{
		{"a few busy clients", 10, 30_000, 0},
		{"many idle clients", 1000, 1500, 0},
		{"many active clients", 1000, 10_000, 20},
		{"a small rise", 1000, 12_000, 20},
		{"a small fall", 1000, 6000, 20},
		{"the peak", 1000, 400_000, MaxRelayCount},
		{"a fall below the threshold", 1000, 1500, 3},
		{"the end of the load", 1000, 900, 0},
	} {
		require.Len(t, recordWindow(step.clientCount, step.requestCount).Relays, step.expectedCount, step.description)
	}

	list := recordWindow(1000, 10_000)
	require.Equal(t, list.Version, recordWindow(1000, 10_000).Version)
	stores = stores[1:3]
	next := recordWindow(1000, 10_000)
	require.Equal(t, stores, next.Relays)
	require.NotEqual(t, list.Version, next.Version)
}
