package recovery

import (
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// A complete record of the registry has the last term in which a replica may have voted, and the last
// position that it may have helped to commit. So it gives the bounds without any peer. An acknowledgement
// beyond that position may yet be counted, but the registry then refuses each candidate without the entry.
//
// An incomplete record only raises the bounds that the peers give.
//
// A replica that does not catch up looks for a voter with the registered entry, so that it can
// report the nodes that it waits for, or that the entry is lost.

// recordRefreshTicks separates the reads of the record in one round. Another quorum may complete it.
const recordRefreshTicks = 10

// ReceiveRecord answers Output.ReadsRegistry.
func (t *Tracker) ReceiveRecord(nonce uint64, record *pb.ShardCommit) Output {
	return t.updateRound(nonce, func(r *round) { r.record, r.recordRefreshTick = record, r.tickCount+recordRefreshTicks })
}

// ReceiveLateRecord takes a record whose position the log of a caught-up replica lacks. A leader may
// register an acknowledgement of an earlier run after this one has read its bounds, so the replica
// catches up again. isEarlierTerm is false, and nothing changes, if only this run can have acknowledged it.
func (t *Tracker) ReceiveLateRecord(record *pb.ShardCommit) (output Output, isEarlierTerm bool) {
	if record.Term > t.bounds.Term {
		return Output{}, false
	}
	t.isCaughtUp, t.bounds = false, &Bounds{Term: t.bounds.Term, Position: GetRegisteredPosition(record), LastIndex: t.bounds.LastIndex}
	return Output{Bounds: t.bounds}, true
}

// includeRecord returns b, raised to the values of record, which may be nil.
func (b Bounds) includeRecord(record *pb.ShardCommit) Bounds {
	b.Term, b.LastIndex = max(b.Term, record.GetGrantedTerm()), max(b.LastIndex, record.GetIndex())
	if position := GetRegisteredPosition(record); position.IsAtLeast(b.Position) {
		b.Position = position
	}
	return b
}

// GetRegisteredPosition returns that of the last commit in record, which may be nil.
func GetRegisteredPosition(record *pb.ShardCommit) raftlog.Position {
	return raftlog.Position{Term: record.GetTerm(), Index: record.GetIndex()}
}

// isRegistryRoundComplete is isRoundComplete under a complete record.
func (t *Tracker) isRegistryRoundComplete() bool {
	r, self := t.round, t.config.ReplicaID
	return r.membership.FindReplica(self) != nil && (!t.IsRecovered() || t.hasVoterAtBounds() || len(r.listSilentNodes(self, t.config.IsLost)) == 0)
}

// hasVoterAtBounds compares the replies with the bounds, and not with the record, which may be newer than they are.
func (t *Tracker) hasVoterAtBounds() bool {
	return t.round.getBounds().Position.IsAtLeast(t.bounds.Position)
}

// findLostCommit returns Output.LostCommit for a complete round of a recovered replica.
func (t *Tracker) findLostCommit() *pb.ShardCommit {
	if t.hasVoterAtBounds() || !GetRegisteredPosition(t.round.record).IsAtLeast(t.bounds.Position) {
		return nil
	}
	return t.round.record
}

// finishRegistryRound is finishRound under a complete record.
func (t *Tracker) finishRegistryRound() Output {
	if !t.IsRecovered() {
		return t.finishRecovery(Bounds{}.includeRecord(t.round.record))
	}
	output := Output{LostCommit: t.findLostCommit()}
	t.round = nil
	return output
}
