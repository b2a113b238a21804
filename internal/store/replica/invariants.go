package replica

import (
	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// checkTransition panics unless a run of entries can lead from previous to state and locks.
func checkTransition(previous, state *pb.ShardState, locks mvcc.LockTable) {
	for _, field := range []struct {
		name              string
		previous, current uint64
	}{
		{"applied index", previous.AppliedIndex, state.AppliedIndex},
		{"applied term", previous.AppliedTerm, state.AppliedTerm},
		{"epoch", previous.Shard.Epoch, state.Shard.Epoch},
		{"membership version", previous.Shard.Membership.GetVersion(), state.Shard.Membership.GetVersion()},
		{"fence", previous.Fence, state.Fence},
		{"safe point", previous.SafePoint, state.SafePoint},
		{"greatest timestamp", previous.MaxTimestamp, state.MaxTimestamp},
	} {
		invariants.Check(field.current >= field.previous, "the %s of shard %d fell from %d to %d", field.name, state.Shard.Id, field.previous, field.current)
	}
	invariants.Check(state.SafePoint <= state.Fence, "safe point %d of shard %d is above its fence %d", state.SafePoint, state.Shard.Id, state.Fence)
	for startTimestamp, records := range locks {
		// The outcome of such a transaction may have been collected.
		invariants.Check(startTimestamp >= state.SafePoint, "transaction %d has a lock below the safe point %d of shard %d", startTimestamp, state.SafePoint, state.Shard.Id)
		for _, lock := range records {
			invariants.Check(state.Shard.ContainsRow(lock.FirstRow) && state.Shard.ContainsRow(lock.LastRow),
				"shard %d has a lock on the rows from %q to %q, outside its range", state.Shard.Id, lock.FirstRow, lock.LastRow)
		}
	}
}
