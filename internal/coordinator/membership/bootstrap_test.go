package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: coordinators with empty disks found a second cluster beside a member
// that is down or in the minority, and allocate its timestamps and shard IDs again.
func TestClusterIsFoundedOnlyWhenEveryPeerIsEmpty(t *testing.T) {
	t.Parallel()
	newPeer := func(nodeID, clusterID uint64, initialMemberIDs ...uint64) Peer {
		return Peer{IsUp: true, Identity: &pb.IdentifyResponse{NodeId: nodeID, ClusterId: clusterID, FounderNodeIds: initialMemberIDs}}
	}
	self, initialMemberIDs := newPeer(1, 0), []uint64{1, 2, 3}
	for name, test := range map[string]struct {
		peers             []Peer
		expectedMemberIDs []uint64
		expectedClusterID uint64
	}{
		"all are empty":           {[]Peer{newPeer(3, 0), self, newPeer(2, 0)}, initialMemberIDs, DeriveClusterID(initialMemberIDs)},
		"a peer has founded":      {[]Peer{self, newPeer(2, 7, initialMemberIDs...), {}}, initialMemberIDs, 7},
		"a majority has members":  {[]Peer{self, newPeer(2, 7, 2, 3, 4), newPeer(3, 7, 2, 3, 4)}, nil, 7},
		"a peer is down":          {[]Peer{self, newPeer(2, 0), {}}, nil, 0},
		"a minority has a member": {[]Peer{self, newPeer(2, 0), newPeer(3, 7, 3, 4, 5)}, nil, 0},
		"the peers disagree":      {[]Peer{self, newPeer(2, 7, 2), newPeer(3, 9, 3)}, nil, 0},
	} {
		actualMemberIDs, clusterID := selectCluster(1, test.peers)
		require.Equal(t, test.expectedMemberIDs, actualMemberIDs, name)
		require.Equal(t, test.expectedClusterID, clusterID, name)
	}
}
