package directory

import (
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/proto/pb"
)

// A rebuild may continue from old copies, so each finished one begins another history. A store records the
// last such history that it has followed, with its members. One rule then decides in the next rebuild: a store
// belongs to the newest history that any store reports if it has followed it, or is a member
// with an earlier copy (see cutoff.go). All others are fenced. A member that is refused before it opens a discarded
// directory is only marked as lost, since its current one may return until SelectStores fences their node ID.
//
// Only the last store to report may know that history. So until the expected number have reported,
// the rebuild records nothing that a fence cannot undo: no store's fences, drains or shard descriptors.

var errLineagesIncomplete = status.Error(codes.Unavailable, "the coordinators are rebuilding their state, and wait for --rebuild-store-count stores before they record this store's fences and drains")

// lineage is what a store has reported of its history.
type lineage struct {
	store *pb.StoreRecord
	// generation is that of pb.Barriers.FinishedRebuild.
	generation uint64
	// supersededIDs is pb.RebuildAttempts.SupersededGroupIds.
	supersededIDs  []uint64
	timestampLimit uint64
	joins          []*pb.RebuildJoin
	// logEnd is that of pb.HeartbeatRequest.
	logEnd        uint64
	fencedNodeIDs []uint64
	// isRejectedAtStart is set if the refusal was of a first heartbeat, which precedes the opening of the data.
	isRejectedAtStart bool
}

func newLineage(request *pb.HeartbeatRequest) lineage {
	return lineage{
		store: request.Store, generation: request.Barriers.GetFinishedRebuild().GetGeneration(),
		supersededIDs:  request.Barriers.GetRebuildAttempts().GetSupersededGroupIds(),
		timestampLimit: request.Barriers.GetTimestampLimit(), joins: request.Barriers.GetRebuildJoins(), logEnd: request.LogEnd,
	}
}

// hasFollowed reports whether the store has recorded the end of the rebuild of generation, or of a later one.
// Under release v0.4.0, it records that only in supersededIDs.
func (l lineage) hasFollowed(generation uint64) bool {
	return l.generation >= generation || slices.Contains(l.supersededIDs, generation)
}

// isOmittedBy accepts a nil rebuild, which omits no store.
func (l lineage) isOmittedBy(rebuild *pb.FinishedRebuild) bool {
	return !l.hasFollowed(rebuild.GetGeneration()) && (!slices.Contains(rebuild.NodeIds, l.store.NodeId) || l.isDiscarded(rebuild.Cutoffs))
}

// isExemptFromFence reports whether an omitted store is a member of rebuild, and never runs on its discarded
// directory. One that runs needs the fence, or its peers would recover from its replies.
func (l lineage) isExemptFromFence(rebuild *pb.FinishedRebuild) bool {
	return l.isRejectedAtStart && slices.Contains(rebuild.GetNodeIds(), l.store.NodeId)
}

// lineageTable has the lineages that one term of an unfinished rebuild has received.
type lineageTable struct {
	mutex    sync.Mutex
	byNodeID map[uint64]lineage
	// newestRebuild has the greatest generation in byNodeID, and is nil if that is zero.
	newestRebuild *pb.FinishedRebuild
	// newestStoreName is that of the first store that has reported newestRebuild.
	newestStoreName string
	// isComplete is set once the expected number of stores have reported.
	isComplete bool
	// hasDeferredStore is set once a heartbeat was refused with errLineagesIncomplete.
	hasDeferredStore bool
}

// recordHeartbeat reports whether the sender of request is omitted, or has a fence that may not be recorded yet.
// It fails if request disowns a store whose state the rebuild may have recorded, or is of another branch (see branches.go).
func (t *lineageTable) recordHeartbeat(request *pb.HeartbeatRequest, isFenced bool) (isRejected bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	rebuild := request.Barriers.FinishedRebuild
	sender := newLineage(request)
	if areSeparateBranches(rebuild, t.newestRebuild) {
		return false, newSeparateBranchesError(sender.store.Name, t.newestStoreName)
	}
	if sender.generation > t.newestRebuild.GetGeneration() {
		for _, other := range t.byNodeID {
			if t.isComplete && other.isOmittedBy(rebuild) && !other.isOmittedBy(t.newestRebuild) {
				return false, status.Errorf(codes.FailedPrecondition, "store %q has the data of an earlier rebuild that omitted store %q, but this rebuild had already reached its --rebuild-store-count; "+
					"begin it again with empty coordinators, and count both stores", sender.store.Name, other.store.Name)
			}
		}
		t.newestRebuild, t.newestStoreName = rebuild, sender.store.Name
	}
	isRejected = isFenced || sender.isOmittedBy(t.newestRebuild)
	for _, other := range t.byNodeID {
		isRejected = isRejected || (other.hasFollowed(sender.generation) && !other.isOmittedBy(t.newestRebuild) && slices.Contains(other.fencedNodeIDs, sender.store.NodeId))
	}
	if !isRejected {
		sender.fencedNodeIDs = request.Barriers.FencedNodeIds
	}
	sender.isRejectedAtStart = isRejected && request.DirectoryVersion == 0
	t.byNodeID[sender.store.NodeId] = sender
	return isRejected, nil
}

// listOmittedStores returns the stores that are not in the newest history, with the marks that they are to have.
func (t *lineageTable) listOmittedStores() (stores []*pb.StoreRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, reported := range t.byNodeID {
		if reported.isOmittedBy(t.newestRebuild) {
			store := reported.store.CloneVT()
			store.IsLost, store.IsFenced, stores = true, !reported.isExemptFromFence(t.newestRebuild), append(stores, store)
		}
	}
	return stores
}

// hasDiscardedDirectory reports whether the last heartbeat of a store exceeds a cutoff of the newest history.
func (t *lineageTable) hasDiscardedDirectory(nodeID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byNodeID[nodeID].isDiscarded(t.newestRebuild.GetCutoffs())
}

// checkMarksAreFinal fails while the fences and drains of store may yet prove to be of another history.
func (t *lineageTable) checkMarksAreFinal(nodeID uint64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isComplete && !t.byNodeID[nodeID].isOmittedBy(t.newestRebuild) {
		return nil
	}
	t.hasDeferredStore = true
	return errLineagesIncomplete
}

// CheckLineage applies that rule to the sender of request and the stores before it. It must precede RestoreDirectory.
func (m *Manager) CheckLineage(request *pb.HeartbeatRequest) error {
	if rebuild := m.term.State.GetRebuild(); rebuild.GetIsComplete() && newLineage(request).isDiscarded(rebuild.Cutoffs) {
		// The store's other directory may still return. RegisterStore refuses one that is fenced or has no record.
		if known := m.findStore(request.Store.GetNodeId()); known != nil && !known.IsFenced {
			return newDiscardedDirectoryError(request.Store)
		}
	}
	// A store without a timestamp limit has followed no finished group, so it has the commits of no history.
	if !m.term.State.IsRebuilding() || request.Barriers.GetTimestampLimit() == 0 || m.hasMissedRebuild(request) {
		return nil
	}
	isRejected, err := m.lineages.recordHeartbeat(request, m.findStore(request.Store.NodeId).GetIsFenced())
	if err == nil {
		err = m.fenceOmittedStores()
	}
	switch {
	case err != nil:
		return err
	case isRejected:
		m.rejectedFencedStores.Store(request.Store.NodeId, true)
		if m.lineages.hasDiscardedDirectory(request.Store.NodeId) && !m.findStore(request.Store.NodeId).GetIsFenced() {
			return newDiscardedDirectoryError(request.Store)
		}
		return newFencedStoreError(request.Store)
	case m.hasNewMarks(request.Barriers):
		return m.lineages.checkMarksAreFinal(request.Store.NodeId)
	default:
		return nil
	}
}

// hasNewMarks reports whether barriers has a fence or a drain that the directory lacks.
func (m *Manager) hasNewMarks(barriers *pb.Barriers) bool {
	return slices.ContainsFunc(barriers.FencedNodeIds, func(nodeID uint64) bool { return !m.findStore(nodeID).GetIsFenced() }) ||
		slices.ContainsFunc(barriers.Stores, func(store *pb.StoreRecord) bool {
			return store.IsDraining && !m.findStore(store.NodeId).GetIsDraining()
		})
}

func (m *Manager) fenceOmittedStores() error {
	stores := slices.DeleteFunc(m.lineages.listOmittedStores(), func(store *pb.StoreRecord) bool {
		known := m.findStore(store.NodeId)
		return known.GetIsFenced() || (known.GetIsLost() && !store.IsFenced)
	})
	if len(stores) == 0 {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	command := &pb.CoordinatorCommand{}
	for _, store := range stores {
		m.term.Logger.Warn("rebuild bars a store that an earlier rebuild has omitted", "store", store.Name)
		m.rejectedFencedStores.Store(store.NodeId, true)
		if known := m.findStore(store.NodeId); known != nil && !store.IsFenced {
			// The record keeps its drain mark, and a fence that was recorded meanwhile.
			store = known.CloneVT()
			store.IsLost = true
		}
		command.Stores = append(command.Stores, store)
	}
	return m.term.Propose(command)
}

// ListReportedStores returns the IDs of the stores whose lineages this term has, admitted or not.
func (m *Manager) ListReportedStores() (nodeIDs []uint64, hasDeferredStore bool) {
	m.lineages.mutex.Lock()
	defer m.lineages.mutex.Unlock()
	return slices.Collect(maps.Keys(m.lineages.byNodeID)), m.lineages.hasDeferredStore
}

// CompleteLineages notes that the expected number of stores have reported. It returns once each omitted one is fenced or marked as lost.
func (m *Manager) CompleteLineages() error {
	m.lineages.mutex.Lock()
	m.lineages.isComplete = true
	m.lineages.mutex.Unlock()
	return m.fenceOmittedStores()
}

// IsAwaitingLineages reports whether an admitted store may yet prove to be of another history.
func (m *Manager) IsAwaitingLineages() bool {
	if !m.term.State.IsRebuilding() {
		return false
	}
	m.lineages.mutex.Lock()
	defer m.lineages.mutex.Unlock()
	return !m.lineages.isComplete
}
