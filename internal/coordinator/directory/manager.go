package directory

import (
	"sync"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// Manager changes the records of the stores in one term. It is safe for concurrent use.
type Manager struct {
	term         *leadership.Term
	stores       *Tracker
	replicaCount int
	// mutex is held from reading the directory until its change is applied. Calls that change
	// nothing do not take it: they would queue behind quorum rounds, and stores would seem down.
	mutex queue.LongMutex
	// firstMoveTargets has, as keys, the node IDs of the stores whose first move waits for mutex.
	firstMoveTargets sync.Map
}

// NewManager returns the manager of a cluster whose shards have replicaCount replicas.
func NewManager(term *leadership.Term, stores *Tracker, replicaCount int) *Manager {
	return &Manager{term: term, stores: stores, replicaCount: replicaCount}
}

// findStore returns the current record of a store, or nil.
func (m *Manager) findStore(nodeID uint64) *pb.StoreRecord {
	return metadata.FindStore(m.term.State.GetDirectory().GetStores(), nodeID)
}

// CreateFirstShard places the shard of all rows, once enough stores are live.
func (m *Manager) CreateFirstShard() error {
	if m.term.State.HasShards() {
		return nil
	}
	nodeIDs := placement.ChooseInitialStores(m.stores.ListPlacementStores(), m.replicaCount)
	if nodeIDs == nil {
		return nil
	}
	shard := &pb.ShardDescriptor{Id: 1, End: rowcodec.MaxRow, Epoch: 1, Membership: pb.NewMembership(nodeIDs)}
	shard.InitialClusterVersion = m.term.State.GetClusterVersion()
	// With a complete record in the commit registry, the replicas need not wait for all their peers.
	return m.term.Propose(&pb.CoordinatorCommand{FirstShard: shard, CompletesShardCommits: true})
}
