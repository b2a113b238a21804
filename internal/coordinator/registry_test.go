package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: a candidate that was cut off during a rebuild registers an old term. An earlier
// winner then looks like the last, and a rolled-back replica recovers from it alone.
func TestRebuiltRegistryKeepsNoTermOfEarlierShards(t *testing.T) {
	t.Parallel()
	const generation = 1000
	terms := map[uint64]uint64{7: 3, generation + 1: 4}
	r := &replica{state: &pb.CoordinatorState{}}
	r.applyShardTerms(terms)
	require.Equal(t, terms, r.state.ShardTerms)

	r = &replica{state: &pb.CoordinatorState{Rebuild: &pb.Rebuild{}}}
	r.applyShardTerms(terms)
	require.Empty(t, r.state.ShardTerms, "before the generation is known")
	r.applyRebuild(&pb.Rebuild{Generation: generation})
	r.applyShardTerms(terms)
	require.Equal(t, map[uint64]uint64{generation + 1: 4}, r.state.ShardTerms)
}
