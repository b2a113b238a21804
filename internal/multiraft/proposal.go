package multiraft

import (
	"slices"

	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/internal/multiraft/transport"
)

// Propose appends a command in the given leadership term, waits until it is
// applied, and returns its Entry.Result. It fails with ErrNotLeader only if that
// term has ended, so a later proposal of the term never succeeds after an
// earlier one was lost. A command that exceeds one message is refused, and not
// appended. The state machine finds attachment in the entry.
func (g *Group) Propose(term uint64, command []byte, attachment any) error {
	return g.submitProposal(term, &replica.Proposal{Entry: &raftpb.Entry{Data: slices.Clip(command)}, Attachment: attachment})
}

// ProposeLazily is Propose with half the messages, for a command that followers may
// apply a heartbeat interval later. It is just as durable.
func (g *Group) ProposeLazily(term uint64, command []byte, attachment any) error {
	return g.submitProposal(term, &replica.Proposal{Entry: &raftpb.Entry{Data: slices.Clip(command)}, Attachment: attachment, IsLazy: true})
}

func (g *Group) submitProposal(term uint64, p *replica.Proposal) error {
	result := make(chan error, 1)
	p.Done = func(err error) { result <- err }
	g.host.events.Push(func() { g.enqueueProposal(term, p) })
	return g.host.awaitResult(result)
}

// awaitResult also returns if the event loop has ended, and so will send no result.
func (h *Host) awaitResult(result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-h.closing:
		return ErrNotLeader
	}
}

// NewCommandBuffer returns a Proposal.Command of length byteCount that the leader can extend in place.
func NewCommandBuffer(byteCount int) []byte {
	return make([]byte, byteCount, byteCount+replica.ChecksumFieldBytes)
}

// Proposal has the arguments of Group.ProposeLazily. The leader overwrites the spare capacity of Command.
type Proposal struct {
	Group      *Group
	Term       uint64
	Command    []byte
	Attachment any
	// IsUrgent selects the behavior of Group.Propose instead.
	IsUrgent bool
	// IsPaced is set if the other nodes propose at the same instant. The log write then waits briefly for their entries.
	IsPaced bool
	// Done gets the result. With nil it runs on the group's apply goroutine. With an
	// error it may run on the event loop, and must not block.
	Done func(error)
}

// ProposeAll starts the proposals together, so that they share one write of the log and
// one message to each peer.
func (h *Host) ProposeAll(proposals []Proposal) {
	h.events.Push(func() {
		for _, p := range proposals {
			h.writeHold.isStarting = h.writeHold.isStarting || p.IsPaced
			p.Group.enqueueProposal(p.Term, &replica.Proposal{Entry: &raftpb.Entry{Data: p.Command}, Attachment: p.Attachment, Done: p.Done, IsLazy: !p.IsUrgent})
		}
	})
}

func (g *Group) enqueueProposal(term uint64, p *replica.Proposal) {
	if byteCount := len(p.Entry.Data); byteCount > transport.MaxCommandBytes {
		p.Done(fmt.Errorf("command has %d bytes; the limit is %d", byteCount, transport.MaxCommandBytes))
		return
	}
	g.replica.Propose(term, p)
}
