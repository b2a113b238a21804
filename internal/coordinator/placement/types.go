// Package placement decides where shards begin, and where their replicas and leaders
// belong. It has no I/O, goroutine or clock.
//
// A cluster is balanced if the CPU cost of each store follows its measured capacity, and the disks
// are about equally full. A Planner then only repairs it, and transfers leaders. After a lasting
// imbalance it asks for samples of all shards' rows, computes one layout for the whole key space,
// and plans the splits, moves, merges and transfers that lead there. The layout stays fixed
// meanwhile, so the disturbance by those operations causes no further ones.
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
	// IsBalancingSuspended gives a live store only the leaders that must leave another store.
	IsBalancingSuspended bool
	// SpareBytes is the disk space for further replicas, or nil for no limit. Replicas
	// move off a store where it is negative.
	SpareBytes *int64
	// IsDiskExhausted means that those replicas cannot store new commits. They then move even to a
	// failure domain that their shard already uses.
	IsDiskExhausted bool
	// CPU is the last measurement, or zero if the store has none.
	CPU CPUUsage
}

// CPUUsage has means over about a second. AvailableCores is what the store could have used.
type CPUUsage struct{ UsedCores, AvailableCores float64 }

// StoreLoad compares the load of a store with its fair part.
type StoreLoad struct {
	// Capacity is relative to the mean live store.
	Capacity float64
	// Cost is the rows per second of the store's shards, of which a follower's count for a quarter.
	// PlannedCost is its value in a perfect balance.
	Cost, PlannedCost float64
}

// Replica is a member of a shard's Raft group. A replica on a store that the
// planner was not given counts as dead.
type Replica struct {
	Store   uint64
	Learner bool
}

// Shard describes one range shard.
type Shard struct {
	ID uint64
	// Epoch changes with the range of rows, which is [Start, End).
	Epoch      uint64
	Start, End []byte
	// IsStartPinned forbids a merge with the preceding shard.
	IsStartPinned bool
	// IsRestoring is set during a restore or an initial load.
	IsRestoring bool
	Replicas    []Replica
	// Leader is the ID of the leader's store, or 0 if it is unknown.
	Leader uint64
	// SizeBytes is before compression, and DiskBytes is what one replica takes on disk.
	SizeBytes, DiskBytes int64
	// Load is the last measurement, in rows per second, unless IsLoadUnknown is set.
	Load          float64
	IsLoadUnknown bool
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
	// Split makes each of Rows the start of a shard.
	Split
	// Relocate carries out Moves in order, each like a MoveReplica.
	Relocate
)

// Move replaces the replica on the store From by one on the store To.
type Move struct{ From, To uint64 }

// Operation is one change to the shard with the ID Shard. From and To are store IDs.
type Operation struct {
	Kind     Kind
	Shard    uint64
	From, To uint64
	Rows     [][]byte
	Moves    []Move
}

// ListTargets returns the stores that the operation gives a replica or a leader.
func (o Operation) ListTargets() (storeIDs []uint64) {
	if o.To != 0 {
		storeIDs = append(storeIDs, o.To)
	}
	for _, move := range o.Moves {
		storeIDs = append(storeIDs, move.To)
	}
	return storeIDs
}

// Sample tells where in a shard its load and bytes are. Both lists are sorted quantiles,
// and may be empty or repeat a row.
type Sample struct {
	// Each of LoadRows starts an equal part of the load.
	LoadRows [][]byte
	// Each of ByteRows starts an equal part of FileBytes. The shard's other bytes are
	// recent writes, and so are distributed like the load.
	ByteRows  [][]byte
	FileBytes int64
}
