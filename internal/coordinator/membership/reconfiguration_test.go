package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestStatusListsVotersWithoutAddress(t *testing.T) {
	t.Parallel()
	newPeer := func(nodeID uint64) Peer { return Peer{Identity: &pb.IdentifyResponse{NodeId: nodeID}} }
	membership := pb.NewMembership([]uint64{1, 2, 3})
	require.Empty(t, ListSurplusVoters(membership, []Peer{newPeer(1), newPeer(2), newPeer(3)}))
	require.Empty(t, ListSurplusVoters(membership, []Peer{newPeer(1), newPeer(2), {}}))
	require.Equal(t, []uint64{3}, ListSurplusVoters(membership, []Peer{newPeer(1), newPeer(2), newPeer(4)}))
	require.Len(t, ListSurplusVoters(pb.NewMembership([]uint64{1, 2, 3, 4}), []Peer{newPeer(1), newPeer(2), {}}), 1)
}
