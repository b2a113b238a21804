package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: coordinators with empty disks found a second cluster beside a member
// that is down or in the minority, and allocate its timestamps and shard IDs again.
func TestClusterIsFoundedOnlyWhenEveryPeerIsEmpty(t *testing.T) {
	t.Parallel()
	newPeer := func(nodeID, clusterID uint64, founders ...uint64) peer {
		return peer{isUp: true, identity: &pb.IdentifyResponse{NodeId: nodeID, ClusterId: clusterID, FounderNodeIds: founders}}
	}
	self, founders := newPeer(1, 0), []uint64{1, 2, 3}
	for name, test := range map[string]struct {
		peers             []peer
		expectedFounders  []uint64
		expectedClusterID uint64
	}{
		"all are empty":           {[]peer{newPeer(3, 0), self, newPeer(2, 0)}, founders, deriveClusterID(founders)},
		"a peer has founded":      {[]peer{self, newPeer(2, 7, founders...), {}}, founders, 7},
		"a majority has members":  {[]peer{self, newPeer(2, 7, 2, 3, 4), newPeer(3, 7, 2, 3, 4)}, nil, 7},
		"a peer is down":          {[]peer{self, newPeer(2, 0), {}}, nil, 0},
		"a minority has a member": {[]peer{self, newPeer(2, 0), newPeer(3, 7, 3, 4, 5)}, nil, 0},
		"the peers disagree":      {[]peer{self, newPeer(2, 7, 2), newPeer(3, 9, 3)}, nil, 0},
	} {
		actualFounders, clusterID := chooseCluster(1, test.peers)
		require.Equal(t, test.expectedFounders, actualFounders, name)
		require.Equal(t, test.expectedClusterID, clusterID, name)
	}
}
