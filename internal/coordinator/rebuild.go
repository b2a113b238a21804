package coordinator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/nonce"
	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// A rebuilt group replaces one that has lost its quorum. It is founded empty, and takes
// the cluster ID of the first store that reports to it. The stores' heartbeats then fill
// the directory and the shard map as usual. It allocates no timestamp until it has surveyed
// the stores, and a leader has reported, and registered its last commit, for every row.

// generationMargin exceeds the shard IDs and directory versions that a group uses up, in
// case the clock is behind the former group's generation.
const generationMargin = 1 << 20

// rebuildMargin is added to the greatest timestamp that the stores have seen. It covers
// the later ones of a former group of release 997f42e, which had no timestamp limit.
const rebuildMargin = uint64(10*time.Second/time.Millisecond) << pb.TimestampCounterBits

var (
	errRebuilding         = status.Error(codes.Unavailable, "the coordinators are rebuilding their state from the stores")
	errTermEndedInRebuild = errors.New("the term ended during the rebuild")
)

// checkRebuildIsNeeded refuses Config.RebuildFrom while a former member runs.
func (c *coordinator) checkRebuildIsNeeded(state *pb.CoordinatorState) error {
	switch {
	case len(c.config.RebuildFrom) == 0 || state.GetRebuild() != nil:
		return nil
	case state != nil || c.GetClusterID() != 0:
		return fmt.Errorf("a rebuild needs an empty data directory, but %s belongs to a coordinator of the former group", c.DataDirectory)
	}
	for _, address := range c.config.RebuildFrom {
		// A peer has to say that it is empty: see checkPeersAreEmpty.
		if !slices.Contains(c.config.Peers, address) && rpc.IsListening(c.ctx, address) {
			return newFormerMemberError(address)
		}
	}
	return nil
}

func newFormerMemberError(address string) error {
	return fmt.Errorf("the former coordinator at %s is running; a rebuild is only for a group that has lost its majority for good, and whose other members are stopped", address)
}

// checkPeersAreEmpty refuses Config.RebuildFrom if a peer is a former member.
func (c *coordinator) checkPeersAreEmpty(peers []peer) error {
	for _, p := range peers {
		if len(c.config.RebuildFrom) > 0 && p.isUp && p.identity.ClusterId != 0 && !slices.Contains(p.identity.FounderNodeIds, c.GetID()) {
			return newFormerMemberError(p.address)
		}
	}
	return nil
}

func (r *replica) getRebuild() *pb.Rebuild {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.state.Rebuild
}

func (r *replica) isRebuilding() bool {
	rebuild := r.getRebuild()
	return rebuild != nil && !rebuild.IsComplete
}

func (r *replica) applyRebuild(rebuild *pb.Rebuild) {
	state := r.state
	if rebuild.IsComplete {
		state.Rebuild = &pb.Rebuild{ClusterId: rebuild.ClusterId, Generation: state.Rebuild.GetGeneration(), IsComplete: true}
	} else if !state.Rebuild.GetIsComplete() && state.Rebuild.GetGeneration() == rebuild.ReplacedGeneration {
		// Both must exceed what the former group reached. They count events, and the
		// generation counts milliseconds.
		state.Directory = &pb.Directory{Version: rebuild.Generation, Stores: state.Directory.GetStores()}
		state.LastShardId = max(state.LastShardId, rebuild.Generation)
		state.Rebuild = rebuild
	}
}

// adoptCluster binds a rebuilt group to the cluster of the first store that has one. That store
// may have missed earlier groups, so until the rebuild ends, the generation is raised to
// generationMargin above that of any other group that a store has followed.
func (l *leader) adoptCluster(request *pb.HeartbeatRequest) error {
	for {
		rebuild := l.replica.getRebuild()
		switch {
		case rebuild == nil || rebuild.IsComplete:
			return nil
		case rebuild.Generation == 0 && request.ClusterId == 0:
			return errRebuilding
		case rebuild.Generation == 0:
		case request.ClusterId != rebuild.ClusterId || request.Generation == rebuild.Generation || request.Generation+generationMargin <= rebuild.Generation:
			return nil
		default:
			if err := l.checkNoLaterGroupRuns(); err != nil {
				return err
			}
		}
		// The random term separates two groups whose first stores had the same generation.
		generation := max(l.getClockMilliseconds(), max(request.Generation, rebuild.Generation)+nonce.New()%generationMargin) + generationMargin
		raised := &pb.Rebuild{ClusterId: request.ClusterId, Generation: generation, ReplacedGeneration: rebuild.Generation}
		if err := l.propose(&pb.CoordinatorCommand{Rebuild: raised}, nil); err != nil {
			return err
		}
	}
}

// getTimestampFloor returns a timestamp above those of the former group, by the reports so far.
// The clock only adds a chance to exceed those that stores on old copies have forgotten.
func (l *leader) getTimestampFloor() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	floor := max(l.lastStoreTimestamp+rebuildMargin, l.getClockMilliseconds()<<pb.TimestampCounterBits)
	for _, last := range l.heartbeats {
		floor = max(floor, last.timestampLimit+1)
	}
	return floor
}

// restoreDirectory records the stores that a former group has barred, as one store remembers
// them. During a rebuild it also adds the other stores of that group, with their drain marks.
func (l *leader) restoreDirectory(request *pb.HeartbeatRequest) error {
	barriers := request.Barriers
	if len(barriers.GetFencedNodeIds())+len(barriers.GetStores()) == 0 {
		return nil
	}
	l.directoryMutex.Lock()
	defer l.directoryMutex.Unlock()
	stores, command := l.replica.getDirectory().GetStores(), &pb.CoordinatorCommand{}
	if l.replica.isRebuilding() {
		command.Stores = mergeRememberedStores(stores, barriers.Stores, request.Store.GetNodeId())
	}
	for _, nodeID := range barriers.FencedNodeIds {
		store := findStore(stores, nodeID)
		if store.GetIsFenced() {
			continue
		}
		if store != nil && !l.replica.isRebuilding() {
			// The store may have served rows that the recovered shards now take over.
			command.HistoryStartTimestamp = l.oracle.getLastTimestamp() + 1
		}
		store = cmp.Or(store.CloneVT(), &pb.StoreRecord{NodeId: nodeID, Name: formatNodeID(nodeID)})
		store.IsLost, store.IsFenced, command.Stores = true, true, append(command.Stores, store)
	}
	if len(command.Stores) == 0 {
		return nil
	}
	// Later terms must not allocate below the new history either.
	command.TimestampCeiling = command.HistoryStartTimestamp
	return l.propose(command, nil)
}

// mergeRememberedStores returns the records that remembered, the list of store senderNodeID, adds
// to or changes in the directory of an unfinished rebuild. Any store may have registered before.
func mergeRememberedStores(directory, remembered []*pb.StoreRecord, senderNodeID uint64) (changed []*pb.StoreRecord) {
	for _, store := range remembered {
		switch known := findStore(directory, store.NodeId).CloneVT(); {
		case known == nil:
			store = store.CloneVT()
			// Until the rebuild ends, exactly the stores that registered empty have HasNoPendingMove.
			store.IsLost = store.NodeId != senderNodeID && slices.ContainsFunc(directory, func(other *pb.StoreRecord) bool {
				return other.HasNoPendingMove && !other.IsLost && isNamesake(other, store)
			})
			changed = append(changed, store)
		case store.IsDraining && !known.IsDraining:
			known.IsDraining, changed = true, append(changed, known)
		}
	}
	return changed
}

// copyCurrentHeartbeats returns those of the stores that have this group's generation, and
// whose last timestamp limit is therefore final for the former group.
func (l *leader) copyCurrentHeartbeats() map[uint64]heartbeat {
	l.mutex.Lock()
	heartbeats := maps.Clone(l.heartbeats)
	l.mutex.Unlock()
	generation := l.replica.getRebuild().GetGeneration()
	maps.DeleteFunc(heartbeats, func(_ uint64, last heartbeat) bool { return last.generation != generation })
	return heartbeats
}

// findUnreportedRow returns the first row for which this term lacks a leader whose shard has a quorum
// and is not outdated, and that has registered a commit.
func (l *leader) findUnreportedRow() (row []byte, exists bool) {
	heartbeats := l.copyCurrentHeartbeats()
	// The directory is read later, so it has the fences of all those heartbeats.
	stores := l.replica.getDirectory().GetStores()
	for _, shard := range l.listShardStatuses(nil, math.MaxInt) {
		if shard.LeaderNodeId == 0 || !bytes.Equal(shard.Report.Shard.Start, row) || !hasReportedQuorum(shard.Report.Shard.Membership, stores, heartbeats) ||
			l.replica.isOutdated(shard.Report.Shard) || !l.replica.hasRegisteredCommit(shard.Report) {
			break
		}
		row = shard.Report.Shard.End
	}
	return row, !bytes.Equal(row, rowcodec.MaxRow)
}

// hasReportedQuorum reports whether a majority of the voters have heartbeats, and are not lost.
func hasReportedQuorum(membership *pb.Membership, stores []*pb.StoreRecord, heartbeats map[uint64]heartbeat) bool {
	return membership.HasQuorum(func(nodeID uint64) bool {
		_, hasReported := heartbeats[nodeID]
		return hasReported && !findStore(stores, nodeID).GetIsLost()
	})
}

// finishRebuild returns once the shard map is complete and the oracle is above the stores.
func (l *leader) finishRebuild() error {
	if err := l.surveyStores(); err != nil {
		return err
	}
	const pollInterval, pollsPerWarning = 100 * time.Millisecond, 50
	for pollCount := 1; ; pollCount++ {
		row, exists := l.findUnreportedRow()
		if !exists {
			break
		}
		if pollCount%pollsPerWarning == 0 {
			l.Logger.Warn("rebuild is waiting for the leader of a shard; start all its stores; if they are lost, run cutwater recover-shards, and if they run on old copies or that finds nothing to do, "+
				"first restart each (all stores, if in doubt) with a file LOST_WRITES.accepted in its data directory", "row", pb.FormatRowKey(row), "store_count", len(l.replica.getDirectory().GetStores()))
			l.refreshSurveyedStores()
		}
		if rpc.Sleep(l.ctx, pollInterval) != nil {
			return errTermEndedInRebuild
		}
	}
	// The floor becomes the index ID. Without the random terms, two rebuilds from one copy would share it.
	const maxOffsetMilliseconds = 256
	floorMilliseconds := l.getTimestampFloor()>>pb.TimestampCounterBits + 1 + nonce.New()%maxOffsetMilliseconds
	floor := floorMilliseconds<<pb.TimestampCounterBits + nonce.New()%(1<<pb.TimestampCounterBits)
	rebuild := l.replica.getRebuild().CloneVT()
	rebuild.IsComplete = true
	// The former group may have recovered shards, and its record of that is gone.
	if err := l.propose(&pb.CoordinatorCommand{Rebuild: rebuild, TimestampCeiling: floor, HistoryStartTimestamp: floor}, nil); err != nil {
		return err
	}
	l.oracle.advance(floor)
	l.logLastCommits()
	l.Logger.Warn("coordinator state was rebuilt from the stores; declare-lost marks are gone", "generation", rebuild.Generation, "timestamp_floor", floor)
	return nil
}

// logLastCommits names, for each shard, the time after which the rebuild may have dropped commits.
func (l *leader) logLastCommits() {
	lastTimestamps := map[uint64]uint64{}
	for _, description := range *l.surveyedStores.Load() {
		for _, described := range description.Replicas {
			lastTimestamps[described.State.Shard.Id] = max(lastTimestamps[described.State.Shard.Id], described.State.MaxTimestamp)
		}
	}
	for _, shard := range l.replica.listShards(nil, math.MaxInt) {
		lastCommitTime := time.UnixMilli(int64(lastTimestamps[shard.Id] >> pb.TimestampCounterBits)).UTC()
		l.Logger.Info("rebuild continues from a shard's last applied commit", "shard", shard.Id, "start", pb.FormatRowKey(shard.Start), "last_commit", lastCommitTime)
	}
}
