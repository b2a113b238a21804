package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyUnboundedSubrangesAreRequestedBeyondUnansweredOne(t *testing.T) {
	t.Parallel()
	// The second shard has answered before the first, and has been split.
	subranges := []*changeRange{{isUnbounded: true, isRequested: true}, {isUnbounded: true, isRequested: true, isDone: true}, {}, {}, {isUnbounded: true}, {}}
	require.Equal(t, subranges[4:5], selectSubrangesToRequest(subranges, 2))
	subranges[0].isDone = true
	require.Equal(t, subranges[2:5], selectSubrangesToRequest(subranges, 2))
	require.Equal(t, subranges[2:3], selectSubrangesToRequest(subranges, maxChangePages-1))
	require.Empty(t, selectSubrangesToRequest(subranges, maxChangePages))
	require.Equal(t, subranges[2:3], selectSubrangesToRequest(subranges[2:], maxChangePages))
}
