package probe

import (
	"iter"

	"github.com/cutwater/cutwater/proto/pb"
)

// maxContactCount is above the size of any group. It bounds the former members that
// are remembered.
const maxContactCount = 16

// Group is a replica's view of its Raft group. Its methods only read memory.
type Group interface {
	// GetMembership returns the applied membership.
	GetMembership() *pb.Membership
	// ReadProgress overwrites progress, and may reuse its slice. It returns false if the
	// replica no longer leads in term.
	ReadProgress(term uint64, progress *Progress) bool
}

// Progress is what a leader knows of the replication of its log.
type Progress struct {
	CommitIndex uint64
	// IsBusy is set while a proposal, a read or a transfer of leadership is unfinished.
	IsBusy bool
	// Members includes the leader.
	Members []MemberProgress
}

// MemberProgress is one member's part of a Progress.
type MemberProgress struct {
	ReplicaID uint64
	// MatchIndex is the last that the member has acknowledged.
	MatchIndex uint64
	IsLearner  bool
	// IsReplicating is false while the leader looks for the end of the member's log, or
	// sends it a snapshot.
	IsReplicating bool
}

// Replica tracks whom one replica has heard from, whether it is quiescent, and the
// confirmations of its leadership.
//
// A quiescent replica gives Raft no input. Each replica decides that for itself, and
// any input ends it, so there is no protocol for entering or leaving quiescence.
//
// A leader is quiescent while it has nothing to replicate and hears from a quorum. A
// follower is quiescent while the probes that it receives repeat the last one. It goes on
// counting the leader's silence, so it campaigns as soon as any other would.
type Replica struct {
	prober             *Prober
	group              Group
	groupID, replicaID uint64
	// contacts has the replicas that were heard from, members or not.
	contacts map[uint64]contact
	// leader is nil unless the replica leads.
	leader *leader
	// followed is, in a quiescent follower, the probe entry that Raft has last seen.
	followed pb.ProbeEntry
	// leaderSilenceTicks counts the ticks since a leader's last message.
	leaderSilenceTicks uint64
}

type contact struct{ nodeID, lastTick uint64 }

// NewReplica returns the state of a replica that starts as a follower.
func (p *Prober) NewReplica(groupID, replicaID uint64, group Group) *Replica {
	return &Replica{prober: p, group: group, groupID: groupID, replicaID: replicaID, contacts: map[uint64]contact{}}
}

// RecordContact notes a message that shows its sender to take part in the group.
func (r *Replica) RecordContact(replicaID, nodeID uint64) {
	r.putContact(replicaID, contact{nodeID: nodeID, lastTick: r.prober.tickCount})
}

// RecordNodeID notes where a replica runs, and does not make it active.
func (r *Replica) RecordNodeID(replicaID, nodeID uint64) {
	r.putContact(replicaID, contact{nodeID: nodeID, lastTick: r.contacts[replicaID].lastTick})
}

func (r *Replica) putContact(replicaID uint64, c contact) {
	if len(r.contacts) > maxContactCount {
		clear(r.contacts)
	}
	r.contacts[replicaID] = c
}

// ListContacts returns the replica and node IDs of those that were heard from.
func (r *Replica) ListContacts() iter.Seq2[uint64, uint64] {
	return func(yield func(replicaID, nodeID uint64) bool) {
		for replicaID, c := range r.contacts {
			if !yield(replicaID, c.nodeID) {
				return
			}
		}
	}
}

// FindNodeID returns the node of a member or a contact, or zero.
func (r *Replica) FindNodeID(replicaID uint64) uint64 {
	if member := r.group.GetMembership().FindReplica(replicaID); member != nil {
		return member.NodeId
	}
	return r.contacts[replicaID].nodeID
}

// IsActive reports whether a replica is this one, or was heard from within Config.ActiveTicks.
func (r *Replica) IsActive(replicaID uint64) bool {
	return r.hasContactWithin(replicaID, r.prober.config.ActiveTicks)
}

func (r *Replica) hasContactWithin(replicaID, tickCount uint64) bool {
	c, isKnown := r.contacts[replicaID]
	return replicaID == r.replicaID || (isKnown && r.prober.tickCount-c.lastTick <= tickCount)
}

// SkipTick follows each Prober.Tick, and reports whether the replica is quiescent.
// Otherwise the caller must tick Raft.
func (r *Replica) SkipTick() bool {
	if r.leader != nil {
		return r.skipLeaderTick()
	}
	if r.followed.Term == 0 || r.leaderSilenceTicks >= r.prober.config.ActiveTicks {
		return false
	}
	r.leaderSilenceTicks++
	return true
}

// EndQuiescence must precede or immediately follow every input to Raft.
func (r *Replica) EndQuiescence() {
	if r.leader != nil {
		r.leader.isQuiescent = false
	}
	r.followed = pb.ProbeEntry{}
}

// CountLeaderSilence counts a follower's tick that was not skipped. It returns the
// ticks, skipped or not, since the leader's last message.
func (r *Replica) CountLeaderSilence() uint64 {
	r.leaderSilenceTicks++
	return r.leaderSilenceTicks
}

// GetLeaderSilence returns the ticks since the leader's last message.
func (r *Replica) GetLeaderSilence() uint64 { return r.leaderSilenceTicks }

// ResetLeaderSilence notes an append or a heartbeat of the present leader.
func (r *Replica) ResetLeaderSilence() { r.leaderSilenceTicks = 0 }

// FollowEntry makes a follower quiescent. Raft must have received entry as a heartbeat,
// as its last input, and be in the entry's term.
func (r *Replica) FollowEntry(entry pb.ProbeEntry) { r.followed = entry }

// ReceiveEntry reports whether a quiescent follower answers entry without Raft. It has
// had no input since it saw the same entry, so it cannot have voted in a later term.
func (r *Replica) ReceiveEntry(nodeID uint64, entry pb.ProbeEntry) (isAnswered bool) {
	if r.followed != entry {
		return false
	}
	r.ResetLeaderSilence()
	r.RecordContact(entry.LeaderID, nodeID)
	return true
}
