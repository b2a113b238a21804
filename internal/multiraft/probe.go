package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// A probe is one message to a peer with a heartbeat for each of many groups. It keeps
// quiescent followers from campaigning, tells them the commit index, and confirms
// leadership exactly as Raft's ReadIndex does: by a quorum of replicas that were still
// in the leader's term when they received a message sent after the request.
//
// A heartbeat round probes every follower. The rounds in between probe only a quorum
// of each group, from as few peers as possible.

// prober is the event loop's state of the probe rounds.
type prober struct {
	roundID uint64
	// heartbeatTick is when the last heartbeat round began.
	heartbeatTick uint64
	peers         map[uint64]*probedPeer
}

type probedPeer struct {
	// probe is nil unless the round that is being built has an entry for the peer.
	probe                          *pb.Probe
	probedRoundID, answeredRoundID uint64
	// heartbeatSize is the length of the entries in the last heartbeat round.
	heartbeatSize int
}

func (p *prober) getPeer(nodeID uint64) *probedPeer {
	if p.peers[nodeID] == nil {
		p.peers[nodeID] = &probedPeer{}
	}
	return p.peers[nodeID]
}

// probedReads are the confirmations of one group that wait for a quorum.
type probedReads struct {
	confirmedReads
	// roundID is the first round that began after all of them were requested.
	roundID uint64
	// replicaIDs have answered that round or a later one.
	replicaIDs []uint64
}

// Confirmation asks whether Group still leads in Term.
type Confirmation struct {
	Group *Group
	Term  uint64
	// Done is called on the event loop, and must not block. It gets the result that
	// Group.ConfirmLeadership would return.
	Done func(error)
}

// ConfirmAll starts the confirmations together, with at most one message to each peer,
// and leaves quiescent groups quiescent. It is meant to be called periodically: a
// confirmation whose chosen followers do not answer waits for the next round.
func (h *Host) ConfirmAll(confirmations []Confirmation) {
	h.events.Push(func() {
		for _, confirmation := range confirmations {
			l := confirmation.Group.leadership
			// Until an entry of the term has committed, the commit index may be too low.
			if l == nil || l.term != confirmation.Term || !l.hasCommittedInTerm {
				confirmation.Done(ErrNotLeader)
				continue
			}
			reads := &l.probedReads
			reads.callbacks, reads.roundID, reads.replicaIDs = append(reads.callbacks, confirmation.Done), h.prober.roundID+1, reads.replicaIDs[:0]
		}
		h.startProbeRound()
	})
}

func (h *Host) startProbeRound() {
	p := &h.prober
	p.roundID++
	isHeartbeat := h.tickCount-p.heartbeatTick >= heartbeatTicks
	if isHeartbeat {
		p.heartbeatTick = h.tickCount
	}
	for _, g := range h.groups {
		if l := g.leadership; l != nil && (isHeartbeat || len(l.probedReads.callbacks) > 0) {
			g.addProbeEntries(isHeartbeat)
		}
	}
	for nodeID, peer := range p.peers {
		if isHeartbeat {
			peer.heartbeatSize = len(peer.probe.GetEntries())
		}
		if peer.probe != nil {
			h.transport.enqueue(nodeID, &pb.RaftMessage{Probe: peer.probe})
			peer.probe, peer.probedRoundID = nil, p.roundID
		}
	}
}

func (g *Group) addProbeEntries(isHeartbeat bool) {
	l, roundID := g.leadership, g.host.prober.roundID
	if !l.isQuiescent {
		if isCurrent, _ := g.refreshFollowers(); !isCurrent {
			return
		}
	}
	followers := l.followers
	if l.probedReads.roundID == roundID {
		l.probedReads.index = l.commitIndex
		if !isHeartbeat {
			followers = g.chooseQuorum()
		}
	}
	for _, f := range followers {
		if f.peer.probe == nil {
			f.peer.probe = &pb.Probe{RoundId: roundID, Entries: make([]uint64, 0, f.peer.heartbeatSize)}
		}
		f.peer.probe.AppendEntry(pb.ProbeEntry{GroupID: g.id.Group, LeaderID: g.id.Replica, FollowerID: f.replicaID, Term: l.term, Commit: f.commit})
	}
	// A sole voter gets no reply.
	g.confirmProbedReads()
}

// chooseQuorum returns the fewest followers that form a quorum with the leader.
func (g *Group) chooseQuorum() []follower {
	getRank := func(f follower) (rank int) {
		isResponsive := f.peer.answeredRoundID >= f.peer.probedRoundID && g.isActive(f.replicaID)
		for _, isPreferred := range [...]bool{f.isVoter, isResponsive, f.peer.probe != nil} {
			rank <<= 1
			if isPreferred {
				rank++
			}
		}
		return rank<<32 + f.peer.heartbeatSize
	}
	followers := g.leadership.followers
	slices.SortFunc(followers, func(first, second follower) int { return getRank(second) - getRank(first) })
	return followers[:min(g.membership.CountVoters()/2, len(followers))]
}

func (h *Host) answerProbe(fromNodeID uint64, probe *pb.Probe) {
	reply := &pb.Probe{RoundId: probe.RoundId, IsReply: true, Entries: make([]uint64, 0, len(probe.Entries))}
	for entry := range probe.ListEntries() {
		g := h.groups[entry.GroupID]
		if g != nil && g.followed == entry {
			g.leaderSilenceTicks, g.contacts[entry.LeaderID] = 0, contact{nodeID: fromNodeID, lastTick: h.tickCount}
			reply.AppendEntry(entry)
			continue
		}
		h.receiveMessage(fromNodeID, &pb.RaftMessage{
			GroupId: entry.GroupID, From: entry.LeaderID, To: entry.FollowerID, Type: int32(raftpb.MsgHeartbeat), Term: entry.Term, Commit: entry.Commit,
		})
		// A replica that has not recovered may have forgotten a later term.
		if g == nil || g.id.Replica != entry.FollowerID || !g.standing.isRecovered || g.node.BasicStatus().GetTerm() != entry.Term {
			continue
		}
		reply.AppendEntry(entry)
		if g.isCaughtUp() {
			g.followed = entry
		}
	}
	h.transport.enqueue(fromNodeID, &pb.RaftMessage{Probe: reply})
}

func (h *Host) receiveProbeReply(fromNodeID uint64, reply *pb.Probe) {
	if peer := h.prober.peers[fromNodeID]; peer != nil {
		peer.answeredRoundID = reply.RoundId
	}
	for entry := range reply.ListEntries() {
		// The term also rejects the replies to the rounds of an earlier process.
		g := h.groups[entry.GroupID]
		if g == nil || g.leadership == nil || g.leadership.term != entry.Term {
			continue
		}
		if !g.isActive(entry.FollowerID) {
			// The leader became quiescent without this follower, which may lack entries.
			g.markChanged()
		}
		g.contacts[entry.FollowerID] = contact{nodeID: fromNodeID, lastTick: h.tickCount}
		if reads := &g.leadership.probedReads; len(reads.callbacks) > 0 && reply.RoundId >= reads.roundID {
			if !slices.Contains(reads.replicaIDs, entry.FollowerID) {
				reads.replicaIDs = append(reads.replicaIDs, entry.FollowerID)
			}
			g.confirmProbedReads()
		}
	}
}

func (g *Group) confirmProbedReads() {
	l := g.leadership
	reads := &l.probedReads
	if len(reads.callbacks) > 0 && g.hasQuorum(func(replicaID uint64) bool { return slices.Contains(reads.replicaIDs, replicaID) }) {
		l.confirmedReads, reads.callbacks = append(l.confirmedReads, reads.confirmedReads), nil
		l.releaseReads(g.appliedIndex)
	}
}
