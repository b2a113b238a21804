package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cutwater/cutwater/internal/multiraft/probe"
	"github.com/cutwater/cutwater/proto/pb"
)

// This file connects package probe to Raft.

// NewProbeHeartbeat returns the message for which entry stands.
func NewProbeHeartbeat(entry pb.ProbeEntry) *pb.RaftMessage {
	return &pb.RaftMessage{GroupId: entry.GroupID, From: entry.LeaderID, To: entry.FollowerID, Type: int32(raftpb.MsgHeartbeat), Term: entry.Term, Commit: entry.Commit}
}

// AddToProbeRound runs between probe.Prober.StartRound and FinishRound.
func (r *Replica) AddToProbeRound() {
	if r.leader != nil {
		r.leader.confirmProbedReads(r.probe.AddToRound())
	}
}

// StepProbe takes an entry for this replica. If the replica is in its term, the reply repeats it,
// with the end of the log if that is of the same term.
func (r *Replica) StepProbe(fromNodeID uint64, entry pb.ProbeEntry) (reply pb.ProbeEntry, hasReply bool) {
	if !r.probe.ReceiveEntry(fromNodeID, entry) {
		r.Step(fromNodeID, NewProbeHeartbeat(entry))
		if !r.recovery.IsRecovered() || r.node.BasicStatus().GetTerm() != entry.Term {
			return pb.ProbeEntry{}, false
		}
		// A replica that has not caught up needs its ticks.
		if r.recovery.IsCaughtUp() {
			r.probe.FollowEntry(entry)
		}
	}
	if last := r.log.tail.getLast(); last.Position.Term == entry.Term {
		entry.LastIndex, entry.LastChecksum = last.Position.Index, last.Checksum
	}
	return entry, true
}

// StepProbeReply takes a follower's result of StepProbe.
func (r *Replica) StepProbeReply(fromNodeID, roundID uint64, entry pb.ProbeEntry) {
	l := r.findLeader(entry.Term)
	if l == nil || l.detectDivergence(entry.LastIndex, entry.LastChecksum) {
		return
	}
	readIndex, hasReturned := r.probe.ReceiveReply(fromNodeID, roundID, entry)
	if hasReturned {
		r.markChanged()
	}
	// Raft sends no heartbeat while its ticks are skipped. On a delayed link, its check for a
	// quorum would precede the response to the next one.
	if !r.config.HasRegistry && r.membership.FindReplica(entry.FollowerID) != nil && !l.getFollowerProgress(entry.FollowerID).RecentActive {
		r.markChanged()
		_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &entry.FollowerID, Term: &entry.Term})
	}
	l.confirmProbedReads(readIndex)
}

// probedGroup implements probe.Group.
type probedGroup struct{ replica *Replica }

func (g probedGroup) GetMembership() *pb.Membership { return g.replica.membership }

func (g probedGroup) ReadProgress(term uint64, progress *probe.Progress) bool {
	l := g.replica.leader
	status := l.node.BasicStatus()
	if status.RaftState != raft.StateLeader || status.GetTerm() != term {
		return false
	}
	requestCount := len(l.queued) + len(l.appended) + len(l.queuedReads) + len(l.queuedTermChecks) + len(l.readRounds.pending)
	progress.IsBusy = requestCount > 0 || l.membership.IsJoint() || !l.hasCommittedInTerm || status.LeadTransferee != raft.None
	progress.CommitIndex, progress.Members = status.GetCommit(), progress.Members[:0]
	l.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, member tracker.Progress) {
		progress.Members = append(progress.Members, probe.MemberProgress{
			ReplicaID: replicaID, MatchIndex: member.Match, IsLearner: member.IsLearner, IsReplicating: member.State == tracker.StateReplicate,
		})
	})
	return true
}
