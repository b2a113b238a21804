package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestBarriersKeepNameVersionUntilRename(t *testing.T) {
	t.Parallel()
	stored := &pb.Barriers{Stores: []*pb.StoreRecord{{NodeId: 1, Name: "original", NameVersion: 2}}}
	for name, expectedVersion := range map[string]uint64{"original": 2, "renamed": 0} {
		merged := mergeBarriers(stored, 0, map[uint64]*pb.StoreRecord{1: {NodeId: 1, Name: name}})
		require.Equal(t, expectedVersion, merged.Stores[0].NameVersion, name)
	}
}
