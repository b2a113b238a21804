package eventlog

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestFloodOfOneKindEvictsOnlyItsOwnOldestEvents(t *testing.T) {
	var log, restored Log
	log.Append(&pb.EventLog{Events: []*pb.Event{{Id: 1, Kind: "block"}}})
	const lastID = 2000
	for id := int64(2); id <= lastID; id++ {
		addition := &pb.EventLog{
			Events: []*pb.Event{{Id: uint64(id), TimeMs: id, Kind: "election", Message: strings.Repeat("x", 4000)}}, LagSamples: []*pb.LagSample{{TimeMs: id}},
		}
		log.Append(addition)
		if id == lastID/2 {
			restored.Append(log.Export())
		} else if id > lastID/2 {
			restored.Append(addition)
		}
	}
	exported := log.Export()
	require.InEpsilon(t, maxLogBytes, exported.SizeVT(), 0.01)
	require.Equal(t, "block", exported.Events[0].Kind)
	require.EqualValues(t, lastID-len(exported.Events)+2, exported.Events[1].Id)
	require.Len(t, exported.LagSamples, maxLagSampleCount)
	require.True(t, exported.EqualVT(restored.Export()))
}

func TestDelayedStartDoesNotReplaceFinishedEvent(t *testing.T) {
	var log Log
	started, finished := &pb.Event{Id: 1, IsUnfinished: true}, &pb.Event{Id: 1, DurationMs: 5}
	log.Append(&pb.EventLog{Events: []*pb.Event{started, finished, started, finished}})
	require.Equal(t, []*pb.Event{finished}, log.Export().Events)
}

func TestListEventsSelectsByEndKindScopeAndLimit(t *testing.T) {
	var log Log
	span, election, request := &pb.Event{Id: 1, TimeMs: 10, DurationMs: 30, Kind: "lag"}, &pb.Event{Id: 2, TimeMs: 20}, &pb.Event{Id: 3, TimeMs: 30, IsRequest: true}
	log.Append(&pb.EventLog{Events: []*pb.Event{request, span, election}})
	now := time.UnixMilli(50)
	require.Equal(t, []*pb.Event{span}, log.ListEvents(&pb.ListEventsRequest{}, time.UnixMilli(35).Add(Retention)).Events)
	require.Equal(t, []*pb.Event{span, request}, log.ListEvents(&pb.ListEventsRequest{SinceMs: 30}, now).Events)
	require.Equal(t, []*pb.Event{span}, log.ListEvents(&pb.ListEventsRequest{Kind: "lag"}, now).Events)
	require.Equal(t, []*pb.Event{election}, log.ListEvents(&pb.ListEventsRequest{Limit: 1, OmitsRequests: true}, now).Events)
}
