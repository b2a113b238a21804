package multiraft

import (
	"time"

	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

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
			confirmation.Group.replica.ConfirmInNextRound(confirmation.Term, confirmation.Done)
		}
		h.runProbeRound()
	})
}

// ConfirmLeadership returns nil once a quorum has confirmed the term after the call,
// and everything committed before the call has been applied. With a CommitRegistry, that
// confirms it too.
func (g *Group) ConfirmLeadership(term uint64) error {
	return g.awaitConfirmation(g.replica.Confirm, term)
}

// ConfirmTerm is ConfirmLeadership, but may return before the commits of the term have been applied.
func (g *Group) ConfirmTerm(term uint64) error {
	return g.awaitConfirmation(g.replica.ConfirmTerm, term)
}

// GetLastPeerStreamOpen returns when a peer last began to send to this node over a new stream.
func (g *Group) GetLastPeerStreamOpen() time.Time { return g.host.transport.GetLastStreamOpen() }

// ConfirmQuorum is ConfirmTerm without the CommitRegistry, for a caller that must work while that is unavailable.
func (g *Group) ConfirmQuorum(term uint64) error {
	return g.awaitConfirmation(g.replica.ConfirmQuorum, term)
}

func (g *Group) awaitConfirmation(confirm func(term uint64, done func(error)), term uint64) error {
	result := make(chan error, 1)
	g.host.events.Push(func() { confirm(term, func(err error) { result <- err }) })
	return g.host.awaitResult(result)
}

func (h *Host) enqueueProbeRound() {
	if !h.isProbeRoundQueued {
		h.isProbeRoundQueued = true
		h.events.Push(func() {
			h.isProbeRoundQueued = false
			h.runProbeRound()
		})
	}
}

func (h *Host) runProbeRound() {
	h.prober.StartRound()
	for _, g := range h.groups {
		g.replica.AddToProbeRound()
	}
	h.prober.FinishRound(func(nodeID uint64, request *pb.Probe) { h.transport.Enqueue(nodeID, &pb.RaftMessage{Probe: request}) })
}

// answerProbe repeats the entries whose followers are in the entry's term.
func (h *Host) answerProbe(fromNodeID uint64, request *pb.Probe) {
	reply := &pb.Probe{RoundId: request.RoundId, IsReply: true, Entries: make([]uint64, 0, len(request.Entries))}
	for entry := range request.ListEntries() {
		if g := h.groups[entry.GroupID]; g == nil || g.id.Replica != entry.FollowerID {
			h.receiveMessage(fromNodeID, replica.NewProbeHeartbeat(entry))
		} else if replyEntry, hasReply := g.replica.StepProbe(fromNodeID, entry); hasReply {
			reply.AppendEntry(replyEntry)
		}
	}
	h.transport.Enqueue(fromNodeID, &pb.RaftMessage{Probe: reply})
}

func (h *Host) receiveProbeReply(fromNodeID uint64, reply *pb.Probe) {
	h.prober.ReceiveReply(fromNodeID, reply.RoundId)
	for entry := range reply.ListEntries() {
		if g := h.groups[entry.GroupID]; g != nil {
			g.replica.StepProbeReply(fromNodeID, reply.RoundId, entry)
		}
	}
}
