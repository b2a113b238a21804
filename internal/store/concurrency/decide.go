package concurrency

import (
	"bytes"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// decide is the one operation that settles a transaction.
type decide struct {
	primaryAccess
	request *pb.DecideRequest
}

// NewDecide returns the operation that executes request at a transaction's primary
// row. Only a final outcome is ever acted on, and each comes from the log, so a deposed
// leader can at worst respond that the transaction is undecided.
func NewDecide(primaryRow []byte, request *pb.DecideRequest) Operation {
	return &decide{primaryAccess: primaryAccess{primaryRow: primaryRow, startTimestamp: request.StartTimestamp, commitTimestamp: request.CommitTimestamp}, request: request}
}

func (d *decide) Advance(m *Manager, inputs Inputs) Step {
	if released := d.acquireLatch(m); released != nil {
		return newWaitStep(released)
	}
	step := d.evaluate(m, inputs)
	if step.Action == ActionReply {
		d.releaseLatch(m)
	}
	return step
}

func (d *decide) Abort(m *Manager) { d.releaseLatch(m) }

func (d *decide) evaluate(m *Manager, inputs Inputs) Step {
	if foreign := m.locks.find(d.startTimestamp, func(lock *Lock) bool { return !bytes.Equal(lock.PrimaryRow, d.primaryRow) }); foreign != nil {
		return newFailureStep(pb.NewFailure(pb.Failure_INVALID, "the primary row of transaction %d is %q, not %q", d.startTimestamp, foreign.PrimaryRow, d.primaryRow))
	}
	if primary := m.locks.find(d.startTimestamp, (*Lock).IsPrimary); primary != nil {
		return d.evaluateLocked(m, primary, inputs.Now)
	}
	switch action := d.request.Action; {
	case d.mustReadOutcome(m, inputs):
		return d.newOutcomeRead()
	case d.outcome != nil && (d.startTimestamp >= inputs.SafePoint || d.outcome.CommitTimestamp > inputs.SafePoint):
		return Step{Action: ActionReply, Outcome: d.outcome}
	case d.startTimestamp < inputs.SafePoint:
		return Step{Action: ActionReply, Outcome: &pb.DecideResponse{Outcome: pb.DecideResponse_UNKNOWN, SafePoint: inputs.SafePoint}}
	case action == pb.DecideRequest_KEEP_ALIVE:
		// On a slow link, the primary lock may arrive long after the first secondary one.
		m.earlyExpiries[d.startTimestamp] = inputs.Now.Add(timing.LockTTL)
		return Step{Action: ActionReply, Outcome: &pb.DecideResponse{}}
	case action == pb.DecideRequest_CHECK_OVERDUE && inputs.Now.Before(adjustExpiry(m.earlyExpiries[d.startTimestamp], d.request.IsDisconnected)):
		return Step{Action: ActionReply, Outcome: &pb.DecideResponse{}}
	case action == pb.DecideRequest_COMMIT || action == pb.DecideRequest_ROLL_BACK || action == pb.DecideRequest_CHECK_OVERDUE:
		// A rollback is recorded even without a lock, to reject one that is on its way.
		return d.proposeOutcome(m, 0, inputs.Now)
	default:
		return Step{Action: ActionReply, Outcome: &pb.DecideResponse{}}
	}
}

func (d *decide) evaluateLocked(m *Manager, primary *Lock, now time.Time) Step {
	switch d.request.Action {
	case pb.DecideRequest_COMMIT:
		if d.request.CommitTimestamp <= primary.Bound {
			return newFailureStep(pb.NewFailure(pb.Failure_INVALID, "commit timestamp %d was allocated before the lock, whose bound is %d", d.request.CommitTimestamp, primary.Bound))
		}
		return d.proposeOutcome(m, d.request.CommitTimestamp, now)
	case pb.DecideRequest_ROLL_BACK:
		return d.proposeOutcome(m, 0, now)
	case pb.DecideRequest_KEEP_ALIVE:
		primary.expiry = now.Add(timing.LockTTL)
	}
	if expiry := adjustExpiry(primary.expiry, d.request.IsDisconnected); now.Before(expiry) {
		return Step{Action: ActionReply, Outcome: &pb.DecideResponse{RemainingTtlMs: expiry.Sub(now).Milliseconds()}}
	}
	return d.proposeOutcome(m, 0, now)
}

// proposeOutcome commits at commitTimestamp, or rolls back if that is zero.
func (d *decide) proposeOutcome(m *Manager, commitTimestamp uint64, now time.Time) Step {
	command := &pb.ReleaseCommand{
		StartTimestamp: d.startTimestamp, CommitTimestamp: commitTimestamp, Start: d.primaryRow, End: rowcodec.GetSuccessor(d.primaryRow), IsDecision: true,
	}
	m.markDecided(command, now)
	return Step{Action: ActionPropose, Change: Change{Release: command}, Outcome: newOutcome(commitTimestamp)}
}
