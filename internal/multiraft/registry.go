package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/proto/pb"
)

// A TermRegistry durably raises the term that it holds for each group in terms, outside
// those groups, and returns the terms that it then holds. It returns zero for a group whose
// earlier terms it has lost. It fails only when the node stops.
//
// A candidate registers its term before it asks for a vote. So no replica has voted in a
// term above the registered one, whatever its disk says, and the winner of that term has
// every committed entry. That lets a restarted replica recover from the winner alone.
type TermRegistry func(terms map[uint64]uint64) (map[uint64]uint64, error)

// registration is one group's part in a call of the TermRegistry.
type registration struct {
	group *Group
	// term is zero for a read.
	term   uint64
	onDone func(registeredTerm uint64)
}

func (h *Host) runRegistrar() {
	for {
		select {
		case <-h.closing:
			return
		case <-h.registrations.Ready():
		}
		registrations, terms := h.registrations.Take(), map[uint64]uint64{}
		for _, r := range registrations {
			terms[r.group.id.Group] = max(terms[r.group.id.Group], r.term)
		}
		registered, err := h.config.TermRegistry(terms)
		if err != nil {
			return
		}
		for _, r := range registrations {
			r.group.post(func() { r.onDone(max(r.term, registered[r.group.id.Group])) })
		}
	}
}

// holdVoteRequest reports whether message must wait for the registry. It is sent later,
// unless a request of a later term replaces it.
func (g *Group) holdVoteRequest(message *pb.RaftMessage) bool {
	if message.Type != int32(raftpb.MsgVote) || g.host.config.TermRegistry == nil || message.Term <= g.registeredTerm {
		return false
	}
	if len(g.heldVoteRequests) == 0 {
		g.host.registrations.Push(registration{group: g, term: message.Term, onDone: g.releaseVoteRequests})
	} else if g.heldVoteRequests[0].Term < message.Term {
		g.heldVoteRequests = nil
	}
	g.heldVoteRequests = append(g.heldVoteRequests, message)
	return true
}

func (g *Group) releaseVoteRequests(registeredTerm uint64) {
	held := g.heldVoteRequests
	g.registeredTerm, g.heldVoteRequests = registeredTerm, nil
	for _, message := range held {
		g.send(message)
	}
}
