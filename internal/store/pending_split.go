package store

import (
	"context"
	"errors"
	"time"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// The majority that commits a split holds the right shard's rows, but some of it only in
// the left shard's log and runs. Until the right shard has a quorum of replicas, the split
// is pending in the left shard's state, and these rules keep that majority:
//
//   - A replica whose log has the split applies it, before it accepts a snapshot.
//   - The left shard removes no member, and takes no part in a merge or another split.
//
// A replica whose log lacks the split is not of that majority, and may drop the rows.

// splitConfirmationTimeout bounds one attempt, which a request may be waiting for.
const splitConfirmationTimeout = 3 * time.Second

var errSplitNotApplied = errors.New("the replica's log has a split that it must apply first")

// confirmSplit ends the pending split, if there is one, once the right shard has committed an entry.
func (l *leader) confirmSplit() error {
	pending := l.replica.state.Load().PendingSplit
	if pending == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(l.ctx, splitConfirmationTimeout)
	defer cancel()
	if _, err := l.store.router.CallRow(ctx, pending.Row, newEmptyCommandRequest()); err != nil {
		return errPending
	}
	return l.proposeMaintenance(&pb.MaintenanceCommand{ConfirmedSplitIndex: pending.Index})
}

// requireSplitApplied fails if the replica's log has the committed split pending, which may
// be nil, and the replica has not applied it. The replica then does so in the background.
func (r *replica) requireSplitApplied(pending *pb.PendingSplit) error {
	position := raftlog.Position{Term: pending.GetTerm(), Index: pending.GetIndex()}
	if r.state.Load().AppliedIndex >= position.Index || !r.store.host.HasPosition(r.id, position) {
		return nil
	}
	if isOther, err := r.group.HasOtherStoredEntry(position, pending.GetChecksum()); err != nil || isOther {
		return err
	}
	r.group.CommitPosition(position)
	return errSplitNotApplied
}
