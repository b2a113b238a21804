package replica

import (
	"slices"

	"github.com/cutwater/cutwater/internal/multiraft/recovery"
	"github.com/cutwater/cutwater/proto/pb"
)

// A replica that resumes from a VM snapshot has lost its later terms and entries. With others that
// lack them it is a quorum, and would confirm a former leader. So with a registry, a confirmation
// follows the rule for commits: it needs a quorum and the registry. All confirmations then use probes,
// whose replies also show a leader the entries that it has lost.

// confirmedReads succeed once index is applied.
type confirmedReads struct {
	index     uint64
	callbacks []func(error)
}

// probedReads are confirmations that were requested together. The quorum and the registry respond in either order.
type probedReads struct {
	confirmedReads
	hasQuorum, isRegistryCalled, hasRecord bool
	// quorumChecks are those of ConfirmQuorum, until hasQuorum is set.
	quorumChecks []func(error)
}

// Confirm calls done with nil once the replica is known to have led term after this call, and has
// applied all that was committed before it. Otherwise done gets ErrNotLeader. It must not block.
func (r *Replica) Confirm(term uint64, done func(error)) {
	l := r.findLeader(term)
	if l == nil {
		done(ErrNotLeader)
		return
	}
	l.queuedReads = append(l.queuedReads, done)
	r.markChanged()
}

// ConfirmTerm is Confirm for a caller that reads no applied state. Without a registry it waits for no
// apply, and so for no write of the leader's log.
func (r *Replica) ConfirmTerm(term uint64, done func(error)) {
	if r.config.HasRegistry {
		r.Confirm(term, done)
	} else {
		r.ConfirmQuorum(term, done)
	}
}

// ConfirmQuorum calls done with nil once a quorum has followed term after this call. It waits for no apply
// and no registry, and so may confirm a former leader whose followers have resumed from snapshots.
func (r *Replica) ConfirmQuorum(term uint64, done func(error)) {
	if l := r.findLeader(term); l != nil {
		l.queuedTermChecks = append(l.queuedTermChecks, done)
		r.markChanged()
	} else {
		done(ErrNotLeader)
	}
}

// ConfirmInNextRound is Confirm for a caller that runs the rounds of probes. It keeps the replica
// quiescent, and fails if the leader does not serve yet.
func (r *Replica) ConfirmInNextRound(term uint64, done func(error)) {
	if l := r.findLeader(term); l != nil && l.isServing {
		l.requestProbedReads(done)
	} else {
		done(ErrNotLeader)
	}
}

// startQueuedReads starts a round for the queued confirmations, unless the last one lacks its quorum.
func (l *leader) startQueuedReads() {
	switch {
	case len(l.queuedReads)+len(l.queuedTermChecks) == 0:
	case !l.config.HasRegistry:
		if !l.readRounds.isBlocking {
			l.node.ReadIndex(l.readRounds.startRound(l.config.NewNonce(), l.queuedReads, l.queuedTermChecks))
			l.queuedReads, l.queuedTermChecks = nil, nil
		}
	case l.isServing && (len(l.probedReads) == 0 || l.probedReads[len(l.probedReads)-1].hasQuorum):
		l.requestProbedReads(l.queuedReads...)
		l.probedReads[len(l.probedReads)-1].quorumChecks = l.queuedTermChecks
		l.queuedReads, l.queuedTermChecks, l.getOutput().NeedsProbeRound = nil, nil, true
	}
}

// requestProbedReads adds callbacks to the confirmation by probes, which starts with the next round.
func (l *leader) requestProbedReads(callbacks ...func(error)) {
	l.probedReads = append(l.probedReads, probedReads{confirmedReads: confirmedReads{callbacks: callbacks}, hasRecord: !l.config.HasRegistry})
	l.probe.RequestConfirmation()
	// A check of the quorum alone has no callback that awaits the registry.
	if len(callbacks) > 0 {
		l.confirmWithRegistry()
	}
}

// confirmProbedReads notes the quorum of all confirmations so far, unless readIndex is zero.
func (l *leader) confirmProbedReads(readIndex uint64) {
	if readIndex == 0 {
		return
	}
	for index := range l.probedReads {
		if reads := &l.probedReads[index]; !reads.hasQuorum {
			reads.hasQuorum, reads.index = true, max(reads.index, readIndex)
			callAll(reads.quorumChecks, nil)
			reads.quorumChecks = nil
		}
	}
	// These would accumulate while the registry is unavailable.
	l.probedReads = slices.DeleteFunc(l.probedReads, func(reads probedReads) bool { return len(reads.callbacks) == 0 })
	if l.releaseReads(); l.config.HasRegistry {
		l.startQueuedReads()
	}
}

// confirmWithRegistry reads the registry for the confirmations so far, unless a read is in flight.
func (l *leader) confirmWithRegistry() {
	if l.gate.isReading || len(l.probedReads) == 0 || l.probedReads[len(l.probedReads)-1].hasRecord {
		return
	}
	l.gate.isReading = true
	for index := range l.probedReads {
		l.probedReads[index].isRegistryCalled = true
	}
	l.readRegistry(l.receiveRecord)
}

// receiveRecord ends the leadership if record has a later term, or an entry that the leader lacks.
func (l *leader) receiveRecord(record *pb.ShardCommit) {
	if l.hasEnded {
		return
	}
	hasEntry := l.gate.registered.IsAtLeast(recovery.GetRegisteredPosition(record)) || (record.Term == l.term && l.hasOwnEntry(record.Index, record.Checksum))
	// A rollback of the registry can remove the seal on which a leader without a commit depends.
	hasLostSeal := l.gate.registered.Term != l.term && record.Term != l.term && !record.IsSealedBefore(l.term)
	if record.GrantedTerm > l.term || !hasEntry || hasLostSeal {
		l.handleRejection(record)
		return
	}
	if !record.IsComplete {
		l.renewRegistration()
	}
	for index := range l.probedReads {
		// A leader that has resumed from a snapshot may have the entry, and have lost its commit.
		if reads := &l.probedReads[index]; reads.isRegistryCalled && !reads.hasRecord {
			reads.hasRecord, reads.index = true, max(reads.index, record.Index)
		}
	}
	l.gate.isReading = false
	l.releaseReads()
	l.confirmWithRegistry()
}

func (l *leader) releaseReads() {
	for len(l.probedReads) > 0 && l.probedReads[0].hasQuorum && l.probedReads[0].hasRecord {
		l.confirmedReads, l.probedReads = append(l.confirmedReads, l.probedReads[0].confirmedReads), l.probedReads[1:]
	}
	for len(l.confirmedReads) > 0 && l.confirmedReads[0].index <= l.appliedIndex {
		callAll(l.confirmedReads[0].callbacks, nil)
		l.confirmedReads = l.confirmedReads[1:]
	}
}

func (l *leader) failReads() {
	l.restartReadRounds()
	callAll(l.queuedReads, ErrNotLeader)
	callAll(l.queuedTermChecks, ErrNotLeader)
	for _, reads := range l.probedReads {
		callAll(reads.callbacks, ErrNotLeader)
		callAll(reads.quorumChecks, ErrNotLeader)
	}
	for _, reads := range l.confirmedReads {
		callAll(reads.callbacks, ErrNotLeader)
	}
}

func callAll(callbacks []func(error), err error) {
	for _, callback := range callbacks {
		callback(err)
	}
}
