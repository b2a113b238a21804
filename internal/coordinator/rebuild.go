package coordinator

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// A rebuilt group replaces one that has lost its quorum. It is founded empty, and takes
// the cluster ID of the first store that reports to it. The stores' heartbeats then fill
// the directory and the shard map as usual. It allocates no timestamp until a leader has
// reported for every row, and with it the greatest timestamp that its shard holds.

// rebuildMargin is added to the greatest timestamp that the stores have seen. It covers
// those that were allocated after their last stable round, and the oracle's ceiling.
const rebuildMargin = uint64(10*time.Second/time.Millisecond) << pb.TimestampCounterBits

var errRebuilding = status.Error(codes.Unavailable, "the coordinators are rebuilding their state from the stores")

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
	if state.Rebuild.GetGeneration() == 0 {
		// Both must exceed what the former group reached. They count events, and the
		// generation counts milliseconds.
		state.Directory, state.LastShardId = &pb.Directory{Version: rebuild.Generation}, rebuild.Generation
		state.Rebuild = rebuild
	} else if rebuild.IsComplete {
		state.Rebuild = rebuild
	}
}

// adoptCluster binds a rebuilt group to the cluster of the first store that has one.
func (l *leader) adoptCluster(request *pb.HeartbeatRequest) error {
	switch rebuild := l.replica.getRebuild(); {
	case rebuild == nil || rebuild.Generation != 0:
		return nil
	case request.ClusterId == 0:
		return errRebuilding
	}
	generation := max(l.getClockMilliseconds(), request.Generation+1)
	return l.propose(&pb.CoordinatorCommand{Rebuild: &pb.Rebuild{ClusterId: request.ClusterId, Generation: generation}}, nil)
}

// getTimestampFloor returns a timestamp above those of the former group, by the reports so far.
func (l *leader) getTimestampFloor() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastStoreTimestamp + rebuildMargin
}

// findUnreportedRow returns the first row for which no leader has reported in this term.
func (l *leader) findUnreportedRow() (row []byte, exists bool) {
	for _, shard := range l.listShardStatuses(nil, math.MaxInt) {
		if shard.LeaderNodeId == 0 || !bytes.Equal(shard.Report.Shard.Start, row) {
			break
		}
		row = shard.Report.Shard.End
	}
	return row, !bytes.Equal(row, mvcc.MaxRow)
}

// finishRebuild returns once the shard map is complete and the oracle is above the stores.
func (l *leader) finishRebuild() error {
	const pollInterval, pollsPerWarning = 100 * time.Millisecond, 50
	for pollCount := 1; ; pollCount++ {
		row, exists := l.findUnreportedRow()
		if !exists {
			break
		}
		if pollCount%pollsPerWarning == 0 {
			l.Logger.Warn("rebuild is waiting for the leader of a shard", "row", pb.FormatRowKey(row), "store_count", len(l.replica.getDirectory().GetStores()))
		}
		if rpc.Sleep(l.ctx, pollInterval) != nil {
			return errors.New("the term ended during the rebuild")
		}
	}
	floor := l.getTimestampFloor()
	rebuild := l.replica.getRebuild().CloneVT()
	rebuild.IsComplete = true
	// The former group may have recovered shards, and its record of that is gone.
	if err := l.propose(&pb.CoordinatorCommand{Rebuild: rebuild, TimestampCeiling: floor, HistoryStartTimestamp: floor}, nil); err != nil {
		return err
	}
	l.oracle.advance(floor)
	l.Logger.Warn("coordinator state was rebuilt from the stores; drain and declare-lost marks are gone", "generation", rebuild.Generation, "timestamp_floor", floor)
	return nil
}
