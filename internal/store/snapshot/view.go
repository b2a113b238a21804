package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// lockEntryKey marks the entries of a View whose value is a lock record. It is
// in none of the keyspaces of package mvcc.
const lockEntryKey = "l"

// View is a consistent copy of a replica. It must be closed.
type View struct {
	*lsm.View
	*pb.Checkpoint
}

// visitPendingEntries visits the locks and the notifications.
func (v *View) visitPendingEntries(visit lsm.Visitor) error {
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

// ComputeChecksum hashes the locks, the notifications and the versions that are not
// garbage. The result is the same on every replica at one applied index.
func (v *View) ComputeChecksum(ctx context.Context) ([]byte, error) {
	// Replicas may hold the rows of one lock in different encodings.
	for index, record := range v.Locks {
		v.Locks[index] = &pb.LockRecord{StartTimestamp: record.StartTimestamp, PrimaryRow: record.PrimaryRow, Bound: record.Bound, Rows: mvcc.NewLock(record).Rows}
	}
	slices.SortFunc(v.Locks, func(first, second *pb.LockRecord) int {
		return cmp.Or(cmp.Compare(first.StartTimestamp, second.StartTimestamp), bytes.Compare(first.Rows, second.Rows))
	})
	hash := sha256.New()
	var entry []byte
	visit := func(key, value []byte) error {
		entry = appendEntry(entry[:0], key, value)
		hash.Write(entry)
		return ctx.Err()
	}
	if err := v.visitPendingEntries(visit); err != nil {
		return nil, err
	}
	uncachedView := *v.View
	uncachedView.LocalIndexes = table.NewLocalIndexes()
	err := storage.NewComparisonFilter(v.State.SafePoint)(&uncachedView, visit)
	return hash.Sum(nil), err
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
	return nil, nil, nil, fmt.Errorf("snapshot chunk has a malformed entry in its last %d bytes", len(chunk))
}
