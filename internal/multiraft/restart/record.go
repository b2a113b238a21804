// Package restart lets a coordinator prove that its data directory is the one on which it last
// ran, so that its replicas need not wait for their peers as package recovery describes.
//
// The proof is a Record in memory that outlives the process but not the boot, and which no
// copy or snapshot of a disk includes. It holds:
//
//   - the tail of each log in the directory, written after each fsync and before anything
//     that depends on the fsync is sent, and the last old copy of that log that was opened;
//   - the recovery.Bounds of each replica that has recovered;
//   - an incarnation, which a node replaces at every start without a proof.
//
// A process inherits the bounds if each log continues its recorded tail, and witnesses
// hold the recorded incarnation as the node's last. The first condition excludes an older
// or a diverged directory. The second excludes a run of which this record knows nothing,
// such as that of a copy on another machine. The restart is then no more than the crash
// that Raft tolerates.
//
// Losing a record is always safe. test/model/model_restart.pml checks the rules.
package restart

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
)

// LogKind tells the logs of a data directory apart. It is the index of the log's slot.
type LogKind int

const (
	// RaftLog has the entries, terms and votes.
	RaftLog LogKind = iota
	// Catalog has a store's replicas, with the splits that they have applied, and its tombstones.
	Catalog
	logKindCount
)

// The slots of the logs are followed by that of the incarnation, and one for each replica.
const (
	incarnationSlot  = int(logKindCount)
	firstReplicaSlot = incarnationSlot + 1
)

var logNames = [logKindCount]string{RaftLog: "Raft log", Catalog: "catalog"}

var errNoRecord = errors.New("the node has no record of a run since this machine booted")

// Record is the restart record of one node. Its methods may be called concurrently. The
// zero value inherits nothing, and keeps the bounds for this process only.
//
// A node opens its logs with TrackLog, calls ResolveClaim, and calls Register for each
// witness before it takes part in Raft. After an error of any method it must stop.
type Record struct {
	mutex       sync.Mutex
	file        slotFile
	incarnation uint64
	// isClaimPending is set while the replicas are those of an earlier process, and the
	// proof has neither failed nor been completed.
	isClaimPending, isProven bool
	// proofFailure is why the replicas of an earlier process were discarded.
	proofFailure error
	// uncheckedTails has the recorded tails of the logs that have not been opened yet.
	uncheckedTails [logKindCount]raftlog.Tail
	oldCopies      [logKindCount]oldCopy
	replicas       map[raftlog.ID]replica
	// freeSlots and the slots of replicas are all those from firstReplicaSlot on.
	freeSlots []int
}

// oldCopy describes logs that lack synced writes. It remains after the tail has been replaced,
// because the evidence in the directory is gone if the copy is put back again.
type oldCopy struct {
	// A tail with salt is that of an old copy if it is shorter than length.
	salt, length uint64
	// incarnation is as in the result of DetectLostWrites.
	incarnation uint64
}

type replica struct {
	slotIndex int
	bounds    recovery.Bounds
}

// Open locks and reads the record in directory, which must be that of one node in one
// boot: see PrepareDirectory. A record that is missing or damaged starts empty.
func Open(fs vfs.FS, directory string, logger *slog.Logger) (*Record, error) {
	r := &Record{replicas: map[raftlog.ID]replica{}}
	slots, err := r.file.open(fs, directory, firstReplicaSlot, logger)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the restart record in %s: %w", directory, err), r.Close())
	}
	for kind, s := range slots[:logKindCount] {
		r.uncheckedTails[kind] = raftlog.Tail{Salt: s[0], Length: s[1], NextSalt: s[2]}
		r.oldCopies[kind] = oldCopy{salt: s[3], length: s[4], incarnation: s[5]}
	}
	r.incarnation = slots[incarnationSlot][0]
	r.isClaimPending = r.incarnation != 0
	for index := firstReplicaSlot; index < len(slots); index++ {
		if s := slots[index]; s == (slot{}) {
			r.freeSlots = append(r.freeSlots, index)
		} else {
			bounds := recovery.Bounds{Term: s[2], Position: raftlog.Position{Term: s[3], Index: s[4]}, LastIndex: s[5]}
			r.replicas[raftlog.ID{Group: s[0], Replica: s[1]}] = replica{index, bounds}
		}
	}
	return r, nil
}

// Close releases the record after the logs have been closed. It writes nothing, so a
// process that is killed leaves as good a record.
func (r *Record) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.file.close()
}

// TrackLog returns the recorder with which to open the log of a kind, once.
func (r *Record) TrackLog(kind LogKind) raftlog.TailRecorder {
	isChecked := false
	return func(tail raftlog.Tail) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		// The replicas go before the tail is replaced, or the next start would inherit them.
		// A sole coordinator has them without a claim, since it has no witness.
		if !isChecked && (r.isClaimPending || len(r.replicas) > 0) && !tail.Continues(r.uncheckedTails[kind]) {
			if err := r.rejectClaim(fmt.Errorf("the %s is not the one that the node last wrote on this machine", logNames[kind])); err != nil {
				return err
			}
		}
		isChecked, r.uncheckedTails[kind] = true, raftlog.Tail{}
		old := r.oldCopies[kind]
		return r.file.writeSlot(int(kind), slot{tail.Salt, tail.Length, tail.NextSalt, old.salt, old.length, old.incarnation})
	}
}

// DetectLostWrites compares the tail with which a log opens to the recorded one, before the
// recorder of TrackLog replaces that. If incarnation is not zero, the log may instead have been
// continued by another run, and the loss is certain only if the witnesses know no later one.
func (r *Record) DetectLostWrites(kind LogKind, tail raftlog.Tail) (isLost bool, incarnation uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch recorded, old := r.uncheckedTails[kind], &r.oldCopies[kind]; {
	case recorded.Salt == 0 || tail.Continues(recorded):
		return false, 0
	case tail.Salt == recorded.Salt:
		*old = oldCopy{salt: tail.Salt, length: recorded.Length}
		return true, 0
	case tail.Salt == old.salt && tail.Length < old.length:
		return true, old.incarnation
	case r.isClaimPending:
		*old = oldCopy{salt: tail.Salt, length: math.MaxUint64, incarnation: r.incarnation}
		return true, r.incarnation
	default:
		return false, r.incarnation
	}
}

// IsClaimPending reports whether the result of ResolveClaim depends on the witnesses.
func (r *Record) IsClaimPending() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isClaimPending
}

// IsClaimDecidedBy reports whether a witness that holds incarnation knows the recorded run or a later one.
func (r *Record) IsClaimDecidedBy(incarnation uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return incarnation >= r.incarnation
}

// ResolveClaim completes or rejects the proof. witnessed has the incarnations that
// witnesses hold for the node, read since this process started. Every run of the node that
// took part in Raft must have been registered with one of those witnesses.
func (r *Record) ResolveClaim(witnessed ...uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last := uint64(0)
	for _, incarnation := range witnessed {
		last = max(last, incarnation)
	}
	// The next tail of each log stores the result. Until then, the next start would ask again.
	for kind, old := range r.oldCopies {
		if old.incarnation == last {
			r.oldCopies[kind].incarnation = 0
		} else if old.incarnation != 0 {
			r.oldCopies[kind] = oldCopy{}
		}
	}
	switch {
	case !r.isClaimPending:
		return nil
	case r.uncheckedTails != [logKindCount]raftlog.Tail{}:
		return r.rejectClaim(errors.New("a recorded log was not opened"))
	case last != r.incarnation:
		return r.rejectClaim(fmt.Errorf("the node last ran on this machine as incarnation %d, but the coordinators know incarnation %d", r.incarnation, last))
	}
	r.isClaimPending, r.isProven = false, true
	return nil
}

// CheckProof returns nil if the data directory has been proven current, or why it has not.
func (r *Record) CheckProof() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isProven || r.proofFailure != nil {
		return r.proofFailure
	}
	return errNoRecord
}

// DiscardProof drops the claim or the proof of a directory that is known to be rolled back.
func (r *Record) DiscardProof(cause error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.rejectClaim(cause)
}

// rejectClaim may be interrupted: its cause then holds at the next start too.
func (r *Record) rejectClaim(cause error) error {
	r.isClaimPending, r.proofFailure = false, cause
	for id := range r.replicas {
		if err := r.deleteReplica(id); err != nil {
			return err
		}
	}
	return r.replaceIncarnation(r.incarnation)
}

func (r *Record) replaceIncarnation(floor uint64) error {
	r.incarnation = chooseIncarnation(floor)
	return r.file.writeSlot(incarnationSlot, slot{r.incarnation})
}

// chooseIncarnation returns one above floor. The random step keeps two copies of a
// directory from choosing the same, and leaves room for 2^24 replacements.
func chooseIncarnation(floor uint64) uint64 { return floor + 1 + nonce.New()%(1<<40) }

// A Witness durably raises the incarnation that it holds for the node to at least the
// given one, and returns what it then holds. So zero only reads.
type Witness func(incarnation uint64) (uint64, error)

// Register returns nil once witness holds this run's incarnation, and so rejects the claim
// of every other record. The claim must have been resolved.
func (r *Record) Register(witness Witness) error {
	for witnessed := uint64(0); ; {
		incarnation, err := r.getIncarnationAbove(witnessed)
		if err != nil {
			return err
		}
		if witnessed, err = witness(incarnation); err != nil || witnessed == incarnation {
			return err
		}
	}
}

func (r *Record) getIncarnationAbove(floor uint64) (incarnation uint64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClaimPending {
		return 0, errors.New("the claim of the restart record is not resolved")
	}
	if r.incarnation <= floor {
		err = r.replaceIncarnation(floor)
	}
	return r.incarnation, err
}

// GetBounds returns those of a replica, or nil if it has to recover.
func (r *Record) GetBounds(id raftlog.ID) *recovery.Bounds {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if stored, exists := r.replicas[id]; exists && !r.isClaimPending {
		return &stored.bounds
	}
	return nil
}

// PutBounds stores those of a replica.
func (r *Record) PutBounds(id raftlog.ID, bounds recovery.Bounds) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stored, exists := r.replicas[id]
	if last := len(r.freeSlots) - 1; !exists && last >= 0 {
		stored.slotIndex, r.freeSlots = r.freeSlots[last], r.freeSlots[:last]
	} else if !exists {
		stored.slotIndex = firstReplicaSlot + len(r.replicas)
	}
	if r.replicas == nil {
		r.replicas = map[raftlog.ID]replica{}
	}
	r.replicas[id] = replica{stored.slotIndex, bounds}
	return r.file.writeSlot(stored.slotIndex, slot{id.Group, id.Replica, bounds.Term, bounds.Position.Term, bounds.Position.Index, bounds.LastIndex})
}

// DeleteBounds must precede any change by which a replica's log forgets a promise.
func (r *Record) DeleteBounds(id raftlog.ID) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.deleteReplica(id)
}

func (r *Record) deleteReplica(id raftlog.ID) error {
	stored, exists := r.replicas[id]
	if !exists {
		return nil
	}
	delete(r.replicas, id)
	r.freeSlots = append(r.freeSlots, stored.slotIndex)
	return r.file.writeSlot(stored.slotIndex, slot{})
}
