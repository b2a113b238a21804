package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// ApplyTask is one step of the state machine. If it has Entries, it needs a call of ApplyMembership
// for each change that takes effect, then one of FinishApply, and then one of each proposal's Done.
type ApplyTask struct {
	Entries []*raftpb.Entry
	// HasOnlyHeaders is set if Entries may lack their data, which must then be read from the log.
	HasOnlyHeaders bool
	// Proposals belong to the last entries.
	Proposals []*Proposal
	// FirstNewIndex is the least index that no earlier run of the replica can have applied.
	FirstNewIndex uint64
	// LeaderTerm, if not zero, is the term that the replica leads after the task.
	LeaderTerm uint64
	// StepsDown marks the end of a leadership. No other field is set then.
	StepsDown bool

	responses []*raftpb.Message
}

func (r *Replica) enqueueApply(message *raftpb.Message, hasOnlyHeaders bool) {
	task := ApplyTask{Entries: message.Entries, HasOnlyHeaders: hasOnlyHeaders, FirstNewIndex: r.recovery.GetFirstNewIndex(), responses: message.Responses}
	if r.leader != nil {
		r.leader.attachProposals(&task)
	}
	r.ready.ApplyTasks = append(r.ready.ApplyTasks, task)
}

// ApplyMembership takes a result of DecodeMembershipChange that the state machine has accepted.
// followsCommand is set if the task has a command between this change and the preceding one.
func (r *Replica) ApplyMembership(change raftpb.ConfChangeI, next *pb.Membership, followsCommand bool) {
	r.markChanged()
	if followsCommand {
		r.recovery.RecordCommand()
	}
	r.recovery.RecordMembershipChange(r.membership)
	r.membership = next
	r.node.ApplyConfChange(change)
	if r.leader != nil {
		r.leader.restartReadRounds()
	}
}

// FinishApply notes that task is applied. hasCommand is set if it has a command after its last membership change.
func (r *Replica) FinishApply(task *ApplyTask, hasCommand bool) {
	r.markChanged()
	if hasCommand {
		r.recovery.RecordCommand()
	}
	r.deliverResponses(task.responses)
	r.appliedIndex = task.Entries[len(task.Entries)-1].GetIndex()
	r.log.tail.removeApplied(r.appliedIndex)
	if task.Entries[len(task.Entries)-1].GetTerm() == r.currentTerm {
		r.election.sealCount = 0
	}
	if r.leader != nil {
		r.leader.finishProposals(task.Proposals)
		r.leader.releaseReads()
	}
}
