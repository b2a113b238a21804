package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: a store has joined the rebuild, and is taken for a discarded original once v0.4.0 has dropped its joins.
func TestCutoffIgnoresMissingJoinOfEarlierRelease(t *testing.T) {
	const nodeID, limit = 1, 100
	cutoffs := []*pb.HistoryCutoff{{
		Generation: 5, TimestampLimits: map[uint64]uint64{nodeID: limit},
		Joins: map[uint64]*pb.RebuildJoinList{nodeID: {Joins: []*pb.RebuildJoin{{Generation: 5, Id: 7, LogEnd: 9}}}},
	}}
	isDiscarded := func(maxClusterVersion uint32, timestampLimit uint64) bool {
		return newLineage(&pb.HeartbeatRequest{
			Store: &pb.StoreRecord{NodeId: nodeID}, Barriers: &pb.Barriers{TimestampLimit: timestampLimit},
			Usage: &pb.ProcessUsage{Build: &pb.Build{MaxClusterVersion: maxClusterVersion}},
		}).isDiscarded(cutoffs)
	}
	require.False(t, isDiscarded(migration.ClusterVersion8-1, limit))
	require.True(t, isDiscarded(migration.ClusterVersion8-1, limit+1))
	require.True(t, isDiscarded(migration.ClusterVersion8, limit))
}
