package concurrency

import (
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// primaryAccess is one operation's turn at the primary row of a transaction. While it
// holds the latch, nothing else can write the transaction's outcome record. Other
// transactions on that row are not delayed.
type primaryAccess struct {
	primaryRow     []byte
	startTimestamp uint64
	holdsLatch     bool
	// commitTimestamp is zero unless the request is a commit.
	commitTimestamp uint64
	// Once hasReadOutcome is set, outcome is the engine's record, or nil.
	hasReadOutcome bool
	outcome        *pb.DecideResponse
}

// acquireLatch returns nil if the latch is held, and otherwise what to wait for.
func (p *primaryAccess) acquireLatch(m *Manager) <-chan struct{} {
	if p.holdsLatch {
		return nil
	}
	released, isTaken := m.latches[p.startTimestamp]
	if isTaken && released == nil {
		released = make(chan struct{})
	}
	m.latches[p.startTimestamp], p.holdsLatch = released, !isTaken
	return released
}

// releaseLatch also clears the outcome, which may change from now on.
func (p *primaryAccess) releaseLatch(m *Manager) {
	if p.holdsLatch {
		m.releaseLatch(p.startTimestamp)
		p.holdsLatch, p.hasReadOutcome, p.outcome = false, false, nil
	}
}

func (m *Manager) releaseLatch(startTimestamp uint64) {
	if released := m.latches[startTimestamp]; released != nil {
		close(released)
	}
	delete(m.latches, startTimestamp)
}

// mustReadOutcome reports whether the engine may have an outcome record that has not
// been read. A record that a collection may drop counts as collected, so that the response
// does not depend on which replica leads.
func (p *primaryAccess) mustReadOutcome(m *Manager, inputs Inputs) bool {
	isAbsent := m.recentCommits.isComplete(p.startTimestamp) && m.recentCommits.findSince(hashOutcome(p.startTimestamp), p.startTimestamp) == 0
	return !p.hasReadOutcome && !isAbsent && (p.startTimestamp >= inputs.SafePoint || p.commitTimestamp > inputs.SafePoint)
}

func (p *primaryAccess) newOutcomeRead() Step {
	return Step{Action: ActionRead, Start: p.primaryRow, End: rowcodec.GetSuccessor(p.primaryRow), Read: func(versions Versions, _ ClaimItem) {
		p.hasReadOutcome = true
		if commitTimestamp, found := versions.GetOutcome(p.primaryRow, p.startTimestamp); found {
			if p.outcome = newOutcome(commitTimestamp); commitTimestamp == p.startTimestamp {
				p.outcome.CallTimestamp = versions.GetCallTimestamp(p.primaryRow, commitTimestamp)
			}
		}
	}}
}

func newOutcome(commitTimestamp uint64) *pb.DecideResponse {
	if commitTimestamp == 0 {
		return &pb.DecideResponse{Outcome: pb.DecideResponse_ROLLED_BACK}
	}
	return &pb.DecideResponse{Outcome: pb.DecideResponse_COMMITTED, CommitTimestamp: commitTimestamp}
}
