package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// lockEntryKey marks the entries of a shardView whose value is a lock record. It is
// in none of the keyspaces of package mvcc.
const lockEntryKey = "l"

// shardView is a consistent copy of a replica. It must be closed.
type shardView struct {
	*lsm.View
	*pb.Checkpoint
	store *store
}

func (r *replica) openView() (view *shardView, err error) {
	err = r.betweenBatches(func() { view = r.openViewLocked() })
	return view, err
}

// openViewLocked must be called with applyMutex held, and everything published.
func (r *replica) openViewLocked() *shardView {
	return &shardView{View: r.tree.OpenView(), Checkpoint: r.buildCheckpoint(r.state.Load()), store: r.store}
}

// visitPendingEntries visits the locks and the notifications.
func (v *shardView) visitPendingEntries(visit lsm.Visitor) error {
	slices.SortFunc(v.Locks, func(first, second *pb.LockRecord) int {
		return cmp.Or(cmp.Compare(first.StartTimestamp, second.StartTimestamp), bytes.Compare(first.Rows, second.Rows))
	})
	for _, record := range v.Locks {
		if err := visit([]byte(lockEntryKey), pb.MustMarshal(record)); err != nil {
			return err
		}
	}
	slices.SortFunc(v.NotificationKeys, bytes.Compare)
	for _, key := range v.NotificationKeys {
		if err := visit(key, nil); err != nil {
			return err
		}
	}
	return nil
}

// visitEntries visits the locks, the notifications and the versions that are not
// garbage. The sequence is the same on every replica at one applied index.
func (v *shardView) visitEntries(visit lsm.Visitor) error {
	if err := v.visitPendingEntries(visit); err != nil {
		return err
	}
	var visitError error
	err := mvcc.NewGarbageFilter(v.State.SafePoint)(v.View, func(key, value []byte) error {
		// An earlier release dropped such a record even if it committed above the safe point.
		if !mvcc.IsOutcomeBelow(key, v.State.SafePoint) {
			visitError = visit(key, value)
		}
		return visitError
	})
	if visitError != nil {
		return visitError
	}
	return v.store.checkEngineError(err)
}

func appendEntry(chunk, key, value []byte) []byte {
	chunk = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(chunk, uint32(len(key))), uint32(len(value)))
	return append(append(chunk, key...), value...)
}

func cutEntry(chunk []byte) (key, value, rest []byte, err error) {
	if len(chunk) >= 8 {
		keyLength, valueLength := int(binary.BigEndian.Uint32(chunk)), int(binary.BigEndian.Uint32(chunk[4:]))
		if chunk = chunk[8:]; keyLength > 0 && keyLength+valueLength <= len(chunk) {
			return chunk[:keyLength], chunk[keyLength:][:valueLength], chunk[keyLength+valueLength:], nil
		}
	}
	return nil, nil, nil, errors.New("snapshot chunk is malformed")
}
