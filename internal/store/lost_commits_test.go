package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: an old copy has the tombstone of an earlier release, which hides that it lacks a later replica.
func TestTombstoneOfEarlierReleaseCoversNoHolderOfCompleteRecord(t *testing.T) {
	t.Parallel()
	complete, upgraded := &pb.ShardCommit{IsComplete: true}, &pb.ShardCommit{}
	require.False(t, mayCoverHolder(&pb.Tombstone{ReplicaId: 2}, complete, 5))
	require.True(t, mayCoverHolder(&pb.Tombstone{ReplicaId: 2}, upgraded, 5))
	require.True(t, mayCoverHolder(&pb.Tombstone{DeletedReplicaId: 5}, complete, 5))
}
