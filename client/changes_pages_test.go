package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyUnboundedPiecesAreRequestedBeyondUnansweredOne(t *testing.T) {
	t.Parallel()
	// The second shard has answered before the first, and has been split.
	pieces := []*changePiece{{isUnbounded: true, isRequested: true}, {isUnbounded: true, isRequested: true, isDone: true}, {}, {}, {isUnbounded: true}, {}}
	require.Equal(t, pieces[4:5], selectPiecesToRequest(pieces, 2))
	pieces[0].isDone = true
	require.Equal(t, pieces[2:5], selectPiecesToRequest(pieces, 2))
	require.Equal(t, pieces[2:3], selectPiecesToRequest(pieces, maxChangePages-1))
	require.Empty(t, selectPiecesToRequest(pieces, maxChangePages))
	require.Equal(t, pieces[2:3], selectPiecesToRequest(pieces[2:], maxChangePages))
}
