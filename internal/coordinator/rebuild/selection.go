package rebuild

import (
	"bytes"
	"slices"

	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// The surveyed stores may be old copies. Their leaders then reuse log positions at which an absent store
// has other committed entries, which Raft cannot reconcile. So a rebuild grants no term until it has selected
// the stores of its history, and fenced all others. It selects them only once every row has a quorum:
// until then, an absent store may still return and save a shard.

// isSelectionCurrent reports whether each store that may have data is selected or fenced.
func (r *Rebuilder) isSelectionCurrent() bool {
	selected := r.selectedStores.Load()
	return selected != nil && !slices.ContainsFunc(r.term.State.GetDirectory().GetStores(), func(store *pb.StoreRecord) bool {
		// Until the rebuild ends, exactly the stores that registered empty have HasNoPendingMove.
		return !store.IsFenced && (store.IsLost || ((*selected)[store.NodeId] == nil && !store.HasNoPendingMove))
	})
}

// attemptSelection selects the surveyed stores, unless it returns a row that they have no quorum for.
func (r *Rebuilder) attemptSelection() (row []byte, err error) {
	descriptions := r.surveyedStores.Load()
	if row, exists := r.findRowWithoutQuorum(*descriptions); exists {
		return row, nil
	}
	isSelected, err := r.directory.SelectStores(func(nodeID uint64) bool { return (*descriptions)[nodeID] != nil })
	if isSelected {
		r.selectedStores.Store(descriptions)
	}
	return nil, err
}

// findRowWithoutQuorum counts the voters that have a replica of the shard's rows, and may recover it.
func (r *Rebuilder) findRowWithoutQuorum(descriptions map[uint64]*pb.StoreDescription) (row []byte, exists bool) {
	stores, replicasByNodeID := r.term.State.GetDirectory().GetStores(), indexReplicas(descriptions)
	for _, shard := range r.term.State.Registry.ListShards() {
		if !bytes.Equal(shard.Start, row) || !shard.Membership.HasQuorum(func(nodeID uint64) bool {
			replicas := replicasByNodeID[nodeID]
			return replicas != nil && len(replicas.ListOverlapping(shard)) > 0 && !descriptions[nodeID].IsAcceptingLoss && !metadata.FindStore(stores, nodeID).GetIsLost()
		}) {
			break
		}
		row = shard.End
	}
	return row, !bytes.Equal(row, rowcodec.MaxRow)
}
