package replica

import (
	"errors"
	"fmt"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// applySplit creates the right shard on the same stores. No row moves: both
// shards refer to the same files, until compactions replace them.
func (a *applier) applySplit(command *pb.SplitCommand, entry *multiraft.Entry) error {
	if a.isMerging() || ((a.state.PendingSplit != nil || a.state.Shard.Membership.IsJoint()) && command.RightShardId != 0) {
		entry.Result = pb.ErrPending
		return nil
	}
	if command.RightShardId == 0 {
		a.advanceEpoch().IsStartPinned = true
		return a.changeEpoch(nil)
	}
	if err := a.repairSplitSections(command.Row); err != nil {
		return err
	}
	// Both shards have a state, and may have a part of each lock record.
	estimateAddedBytes := func(current *pb.Checkpoint) int {
		return (&pb.Checkpoint{State: current.State, Locks: current.Locks}).SizeVT()
	}
	return a.changeRange(estimateAddedBytes, func() error {
		if a.set.Engine.Catalog.HasReplica(command.RightShardId) {
			return fmt.Errorf("a split would replace the rows of shard %d, whose ID the coordinators have allocated twice", command.RightShardId)
		}
		left := a.advanceEpoch()
		right := a.state.CloneVT()
		setPosition(right, multiraft.InitialPosition, 0)
		right.Shard.Id, right.Shard.Start, right.Shard.IsStartPinned = command.RightShardId, command.Row, command.IsPinned
		left.End = command.Row
		if command.AwaitsConfirmation {
			a.state.PendingSplit = &pb.PendingSplit{Row: command.Row, Term: entry.Position.Term, Index: entry.Position.Index, Checksum: entry.Checksum}
		}
		if entry.IsFirstApplication && !a.set.HasHeldShard(command.RightShardId) {
			if err := a.set.host.DeclareNewGroup(command.RightShardId, right.Shard.Membership); err != nil {
				return err
			}
		}
		return a.changeEpoch(func(wasLeader bool) error {
			rightCheckpoint := a.buildCheckpoint(right)
			err := a.storeNewRange(func(runs lsm.Partitions, edit *storage.CatalogEdit) (lsm.Partitions, error) {
				leftRuns, rightRuns, err := a.set.Engine.SplitRuns(runs, mvcc.KeyspaceData.GetBound(command.Row), nil)
				edit.PutReplica(rightCheckpoint, rightRuns)
				return leftRuns, err
			})
			if err != nil {
				return err
			}
			if wasLeader {
				a.set.Events.Record(events.Split, 1)
			}
			a.set.indexReplica(a.Replica)
			if err = a.set.startReplica(command.RightShardId, wasLeader); err == nil {
				a.set.FindReplica(command.Row).Gaps.CopyFrom(&a.Gaps)
			}
			return err
		})
	})
}

// repairSplitSections waits until the sections that a split at row reads are intact. It precedes the
// lifecycle lock, which DiscardDamagedReplicas needs if their repair fails.
func (a *applier) repairSplitSections(row []byte) error {
	runs := a.set.Engine.Catalog.RetainRuns(a.ID.Group)
	defer runs.Release()
	_, _, err := a.set.Engine.SplitRuns(runs, mvcc.KeyspaceData.GetBound(row), a.Group.Stopping())
	return err
}

// The majority that commits a split holds the right shard's rows, but some of it only in
// the left shard's log and runs. Until the right shard has a quorum of replicas, the split
// is pending in the left shard's state, and these rules keep that majority:
//
//   - A replica whose log has the split applies it, before it accepts a snapshot.
//   - The left shard removes no member, and takes no part in a merge or another split.
//
// A replica whose log lacks the split is not of that majority, and may drop the rows, unless
// the shard has had an import: see import_split.go.

var errSplitNotApplied = errors.New("the replica's log has a split that it must apply first")

// requireSplitApplied fails if the replica's log has the committed split pending, which may
// be nil, and the replica has not applied it. The replica then does so in the background.
func (r *Replica) requireSplitApplied(pending *pb.PendingSplit) error {
	position := raftlog.Position{Term: pending.GetTerm(), Index: pending.GetIndex()}
	if r.GetState().AppliedIndex >= position.Index || !r.set.host.HasPosition(r.ID, position) {
		return nil
	}
	if isOther, err := r.Group.HasOtherStoredEntry(position, pending.GetChecksum()); err != nil || isOther {
		return err
	}
	r.Group.CommitPosition(position)
	return errSplitNotApplied
}
