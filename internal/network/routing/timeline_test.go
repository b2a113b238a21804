package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestDelayedResponseDoesNotRestoreEarlierTimeline(t *testing.T) {
	router, initial := &Router{}, &Timeline{}
	router.timeline.current.Store(initial)
	receive := func(known *Timeline, first uint64, lineage ...*pb.Timeline) error {
		return router.checkTimestamps(known, &pb.TimestampRequest{Count: 1}, &pb.TimestampResponse{First: first, Timelines: lineage})
	}
	require.NoError(t, receive(initial, 900, &pb.Timeline{Id: []byte{1}}))
	lost := router.GetTimeline()
	lost.StableTimestamp.Raise(800)
	require.NoError(t, receive(lost, 501, &pb.Timeline{Id: []byte{2}, StartTimestamp: 500}))

	require.Error(t, receive(lost, 901))
	require.Error(t, receive(initial, 902, &pb.Timeline{Id: []byte{1}}))
	require.NoError(t, receive(lost, 502, &pb.Timeline{Id: []byte{2}, StartTimestamp: 500}))
	current := router.GetTimeline()
	require.Equal(t, TimelineID{2}, current.ID)
	require.Equal(t, []uint64{502, 500}, []uint64{router.GetLastTimestamp(), current.StableTimestamp.Load()})
}

// Failure: a timestamp of a lost timeline is above the oracle's, and a leader that counts it as
// allocated serves later reads without a confirmation.
func TestSenderTimestampCountsOnlyInItsOwnTimeline(t *testing.T) {
	newRouter := func(id TimelineID, lastTimestamp uint64) *Router {
		router, timeline := &Router{}, &Timeline{ID: id}
		timeline.LastTimestamp.Raise(lastTimestamp)
		router.timeline.current.Store(timeline)
		return router
	}
	store, startingStore := newRouter(TimelineID{1}, 10), newRouter(TimelineID{}, 0)
	for _, sender := range []*Router{newRouter(TimelineID{1}, 20), newRouter(TimelineID{2}, 30), newRouter(TimelineID{}, 40)} {
		store.RecordSenderTimestamp(sender.newRequestBatch(nil))
		startingStore.RecordSenderTimestamp(sender.newRequestBatch(nil))
	}
	require.EqualValues(t, 20, store.GetLastTimestamp())
	require.Zero(t, startingStore.GetLastTimestamp())
}

func TestClusterVersionFollowsTimeline(t *testing.T) {
	router := &Router{}
	router.timeline.current.Store(&Timeline{})
	receive := func(known *Timeline, clusterVersion uint32, lineage ...*pb.Timeline) error {
		history := &pb.History{ClusterId: 1, ClusterVersion: clusterVersion}
		return router.checkTimestamps(known, &pb.TimestampRequest{Count: 1}, &pb.TimestampResponse{First: 1, History: history, Timelines: lineage})
	}
	require.NoError(t, receive(router.GetTimeline(), 8, &pb.Timeline{Id: []byte{1}}))
	lost := router.GetTimeline()
	require.NoError(t, receive(lost, 7))
	require.EqualValues(t, 8, router.GetClusterVersion())

	require.NoError(t, receive(lost, 7, &pb.Timeline{Id: []byte{2}}))
	require.Error(t, receive(lost, 8))
	require.EqualValues(t, 7, router.GetClusterVersion())
	require.NoError(t, receive(router.GetTimeline(), 8))
	require.EqualValues(t, 8, router.GetClusterVersion())
}
