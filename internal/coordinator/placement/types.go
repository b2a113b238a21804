// Package placement decides where replicas and leaders belong. It is a pure
// function of the cluster's state: it has no I/O, clock or memory of its own.
package placement

// StoreState is the coordinator's verdict on a store.
type StoreState int

const (
	// StoreLive is a store that can take replicas and leaders.
	StoreLive StoreState = iota
	// StoreSuspect has been silent briefly. It keeps its replicas and receives nothing.
	StoreSuspect
	// StoreDead is a store whose replicas are rebuilt elsewhere.
	StoreDead
	// StoreDraining is live, but must be emptied.
	StoreDraining
)

// Store describes one store. ID is not zero. A store with an empty
// FailureDomain is a failure domain of its own.
type Store struct {
	ID            uint64
	FailureDomain string
	State         StoreState
	// IsSlow takes the leaders off a live store, which keeps its replicas.
	IsSlow bool
	// SpareBytes is the disk space for further replicas, or nil for no limit. Replicas
	// move off a store where it is negative.
	SpareBytes *int64
}

// Replica is a member of a shard's Raft group. A replica on a store that the
// planner was not given counts as dead.
type Replica struct {
	Store   uint64
	Learner bool
}

// Shard describes one range shard.
type Shard struct {
	ID       uint64
	Replicas []Replica
	// Leader is the ID of the leader's store, or 0 if it is unknown.
	Leader uint64
	// SizeBytes is before compression, and DiskBytes is what one replica takes on disk.
	SizeBytes, DiskBytes int64
	// Load is in rows per second. It should be smoothed, and carried over a
	// change of leader: a shard that seems idle after a transfer may move again.
	Load float64
	// IsLoadUnknown keeps the replicas of a new shard from being balanced as idle ones.
	IsLoadUnknown bool
	// MergeableWithPrevious is the caller's verdict that this shard and its
	// predecessor in key order are both nearly empty and idle.
	MergeableWithPrevious bool
	// Busy means that an operation is running, so nothing is planned for the shard.
	Busy bool
}

// Kind selects what an Operation does.
type Kind int

const (
	// MoveReplica adds a voter on To through a learner and then removes the
	// replica on From. With From == 0 it only adds, or promotes the learner on
	// To; with To == 0 it only removes. The executor transfers leadership away
	// when From leads.
	MoveReplica Kind = iota + 1
	// TransferLeader moves leadership from the store From to the store To.
	TransferLeader
	// MergeWithNext merges the shard's successor in key order into it. From and
	// To are 0. It occupies both shards.
	MergeWithNext
)

// Operation is one change to the shard with the ID Shard. From and To are store IDs.
type Operation struct {
	Kind     Kind
	Shard    uint64
	From, To uint64
}
