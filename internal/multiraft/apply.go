package multiraft

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// StateMachine is the replicated state of one group. Apply, BecomeLeader and
// StepDown are called in order from one goroutine.
type StateMachine interface {
	// Apply applies committed entries, and stores the position of the last one
	// atomically with their effects. Any error but ErrStopped fails the node.
	Apply(entries []Entry) error
	// BecomeLeader is called once every command of earlier terms that can commit has been applied.
	BecomeLeader(term uint64) error
	// StepDown is called after leadership ends, but not after Group.Stop.
	StepDown()
	// OpenSnapshot returns the applied state, for another replica.
	OpenSnapshot() (*Snapshot, error)
	// MakeDurable is asked to do without the entries up to index, which are applied,
	// even after a power loss. It returns the index up to which it can.
	MakeDurable(index uint64) (uint64, error)
}

// AppliedState is a message that records the position of the last applied entry.
type AppliedState interface {
	GetAppliedTerm() uint64
	GetAppliedIndex() uint64
}

// GetAppliedPosition returns the position that state records.
func GetAppliedPosition(state AppliedState) raftlog.Position {
	return raftlog.Position{Term: state.GetAppliedTerm(), Index: state.GetAppliedIndex()}
}

// Entry is a committed log entry. At most one of Command and Membership is set.
type Entry struct {
	Position raftlog.Position
	// Checksum is stored with Position, for GroupConfig.AppliedChecksum.
	Checksum uint64
	Command  []byte
	// Membership is the group's next membership. It takes effect unless Apply
	// sets Result.
	Membership *pb.Membership
	// Attachment is what was passed to Propose, on the proposing replica only.
	Attachment any
	// IsFirstApplication is true if no earlier run of this node can have applied
	// the entry, even one whose disk was since rolled back.
	IsFirstApplication bool
	// Result is set by Apply, and returned by Propose.
	Result error
}

// Decode fills e from source, which is applied under membership. It returns Raft's change, or nil for a command.
func (e *Entry) Decode(source *raftpb.Entry, membership *pb.Membership) (raftpb.ConfChangeI, error) {
	identity := replica.GetEntryChecksum(source)
	e.Position, e.Checksum = identity.Position, identity.Checksum
	if source.GetType() == raftpb.EntryNormal {
		if e.Command = source.Data; len(source.Data) == 0 {
			// Raft empties a membership change while another one is pending.
			e.Result = ErrRejected
		}
		return nil, nil
	}
	change, next, err := replica.DecodeMembershipChange(source)
	if next.GetVersion() == membership.Version+1 {
		e.Membership = next
	} else {
		e.Result = ErrRejected
	}
	return change, err
}

func failProposals(proposals []*replica.Proposal) {
	for _, proposal := range proposals {
		proposal.Done(ErrNotLeader)
	}
}

func (g *Group) runApplier(membership *pb.Membership) {
	defer g.tasks.Done()
	var err error
	for {
		select {
		case <-g.ctx.Done():
			return
		case <-g.applyQueue.Ready():
		}
		for _, task := range g.applyQueue.Take() {
			if err == nil && g.ctx.Err() == nil {
				if membership, err = g.runApplyTask(&task, membership); err == nil {
					continue
				}
				if !errors.Is(err, ErrStopped) {
					g.host.config.Owner.Fail(fmt.Errorf("apply entries of group %d: %w", g.id.Group, err))
				}
			}
			failProposals(task.Proposals)
		}
	}
}

// runApplyTask returns the membership after the task. It answers the task's
// proposals only if it succeeds.
func (g *Group) runApplyTask(task *replica.ApplyTask, membership *pb.Membership) (*pb.Membership, error) {
	if task.StepsDown {
		g.stateMachine.StepDown()
		return membership, nil
	}
	committed := task.Entries
	if len(committed) == 0 {
		return membership, g.stateMachine.BecomeLeader(task.LeaderTerm)
	}
	if task.HasOnlyHeaders {
		var err error
		if committed, err = g.host.config.Log.GetEntries(g.id, committed[0].GetIndex(), committed[len(committed)-1].GetIndex()+1, math.MaxUint64); err != nil {
			return nil, fmt.Errorf("read the Raft log: %w", err)
		}
	}
	firstProposed := len(committed) - len(task.Proposals)
	entries := make([]Entry, len(committed))
	appliedCount := 0
	for index, source := range committed {
		entry := &entries[index]
		change, err := entry.Decode(source, membership)
		if err != nil {
			return nil, err
		}
		entry.IsFirstApplication = entry.Position.Index >= task.FirstNewIndex
		if index >= firstProposed {
			entry.Attachment = task.Proposals[index-firstProposed].Attachment
		}
		if change == nil {
			continue
		}
		// The owner may announce the change, so its commit index must be written first. Without
		// a registry, only the logs have the membership after a power loss, so it must be synced too.
		if err := g.host.submitWrite(replica.LogWrite{MustSync: g.host.config.CommitRegistry == nil}); err != nil {
			return nil, err
		}
		if err := g.stateMachine.Apply(entries[appliedCount : index+1]); err != nil {
			return nil, err
		}
		followsCommand := containsCommand(committed[appliedCount:index])
		appliedCount = index + 1
		if entry.Result == nil {
			next := entry.Membership
			membership = next
			g.enqueueEvent(func() { g.replica.ApplyMembership(change, next, followsCommand) })
		}
	}
	if appliedCount < len(entries) {
		if err := g.stateMachine.Apply(entries[appliedCount:]); err != nil {
			return nil, err
		}
	}
	if task.LeaderTerm != 0 {
		if err := g.stateMachine.BecomeLeader(task.LeaderTerm); err != nil {
			return nil, err
		}
	}
	hasCommand := containsCommand(committed[appliedCount:])
	g.enqueueEvent(func() { g.replica.FinishApply(task, hasCommand) })
	for index, p := range task.Proposals {
		p.Done(entries[firstProposed+index].Result)
	}
	return membership, nil
}

// containsCommand takes entries that change no membership.
func containsCommand(entries []*raftpb.Entry) bool {
	return slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return len(entry.Data) > 0 })
}
