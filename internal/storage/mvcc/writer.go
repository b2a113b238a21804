package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/proto/pb"
)

// Notification says that an observed cell of Row changed at Timestamp.
type Notification struct {
	Observer  string
	Row       []byte
	Timestamp uint64
}

// Release describes the release of some or all rows of one lock record.
type Release struct {
	// Original is the record as it was. Released and Remaining partition it;
	// Remaining is nil if all its rows were released. All three are nil for an encoded lock.
	Original, Released, Remaining *Lock
	Notifications                 []Notification
	// HasReadLocks reports that a read lock was committed.
	HasReadLocks bool
	// Deletions is for Gaps.AddSamples.
	Deletions []DeletionSample
}

// Writer applies the effects of commands to the rows of one shard, without reading
// the tree. Locks and notifications are few and brief, so they stay in memory, and
// a checkpoint stores them whole.
type Writer struct {
	Tree *lsm.Tree
	// Locks lacks the encoded locks. DecodeLocks returns all.
	Locks LockTable

	// encodedLocks has records with a summary, by start timestamp. It is empty on a leader.
	encodedLocks           map[uint64][]*pb.LockRecord
	decodeMutex            sync.Mutex
	notificationKeys       map[string]struct{}
	key                    []byte
	versions               versionCursor
	row                    []byte
	unsampledDeletionCount int
}

// NewWriter returns a writer with the locks and notifications of a checkpoint.
func NewWriter(tree *lsm.Tree, checkpoint *pb.Checkpoint) *Writer {
	w := &Writer{Tree: tree, Locks: LockTable{}, encodedLocks: map[uint64][]*pb.LockRecord{}, notificationKeys: map[string]struct{}{}}
	w.MergeCheckpoint(checkpoint)
	return w
}

// MergeCheckpoint adds the locks and notifications of a checkpoint of other rows.
func (w *Writer) MergeCheckpoint(checkpoint *pb.Checkpoint) {
	for _, record := range checkpoint.GetLocks() {
		w.Locks.Add(NewLock(record))
	}
	for _, key := range checkpoint.GetNotificationKeys() {
		w.notificationKeys[string(key)] = struct{}{}
	}
}

// GetCheckpoint returns the locks and notifications of the rows in state's shard,
// in no particular order. A lock record that has other rows too is cut.
func (w *Writer) GetCheckpoint(state *pb.ShardState) *pb.Checkpoint {
	checkpoint, start, end := &pb.Checkpoint{State: state}, state.Shard.Start, state.Shard.End
	for _, locks := range w.DecodeLocks() {
		for _, lock := range locks {
			if inside, _ := lock.Partition(start, end); inside != nil {
				checkpoint.Locks = append(checkpoint.Locks, inside.GetRecord())
			}
		}
	}
	lower, upper := KeyspaceNotifications.GetSpan(start, end)
	for key := range w.notificationKeys {
		if key >= string(lower) && key < string(upper) {
			checkpoint.NotificationKeys = append(checkpoint.NotificationKeys, []byte(key))
		}
	}
	return checkpoint
}

// ListNotifications returns all notifications, the oldest first.
func (w *Writer) ListNotifications() []Notification {
	notifications := make([]Notification, 0, len(w.notificationKeys))
	for key := range w.notificationKeys {
		notifications = append(notifications, decodeNotificationKey([]byte(key)))
	}
	slices.SortFunc(notifications, func(first, second Notification) int {
		return cmp.Or(cmp.Compare(first.Timestamp, second.Timestamp), bytes.Compare(first.Row, second.Row))
	})
	return notifications
}

// AddNotification stores a notification, and reports whether it is new.
func (w *Writer) AddNotification(notification Notification) (isNew bool) {
	previousCount := len(w.notificationKeys)
	w.notificationKeys[string(appendNotificationKey(make([]byte, 0, 256), notification))] = struct{}{}
	return len(w.notificationKeys) > previousCount
}

// RemoveNotifications removes all notifications of an observer.
func (w *Writer) RemoveNotifications(observer string) {
	maps.DeleteFunc(w.notificationKeys, func(key string, _ struct{}) bool { return decodeNotificationKey([]byte(key)).Observer == observer })
}

// Maintain adds the rollups of a command, and removes its notifications.
func (w *Writer) Maintain(command *pb.MaintenanceCommand) {
	for _, rollup := range command.Rollups {
		if invariants.Enabled {
			checkDataKey(rollup.Key)
		}
		w.Tree.Add(rollup.Key, rollup.Value)
	}
	for _, key := range command.ClearedNotificationKeys {
		delete(w.notificationKeys, string(key))
	}
}

// ReleaseLocks commits or rolls back the rows of one transaction in the range
// of the command. Its other rows stay locked, under a rewritten record.
func (w *Writer) ReleaseLocks(command *pb.ReleaseCommand, observed []*pb.ObservedColumn) []Release {
	releases := w.releaseEncodedLocks(command, observed)
	var kept []*Lock
	for _, lock := range w.Locks[command.StartTimestamp] {
		released, remaining := lock.Partition(command.Start, command.End)
		// Only a decision releases the primary, so that it always leaves an outcome.
		if released == nil || lock.IsPrimary() != command.IsDecision {
			kept = append(kept, lock)
			continue
		}
		if remaining != nil {
			kept = append(kept, remaining)
		}
		release := Release{Original: lock, Released: released, Remaining: remaining}
		if command.CommitTimestamp != 0 {
			w.commitRows(&release, command.CommitTimestamp, observed)
		}
		releases = append(releases, release)
	}
	w.Locks.setLocks(command.StartTimestamp, kept)
	if command.IsDecision {
		w.addOutcome(command.Start, command.StartTimestamp, command.CommitTimestamp)
	}
	return releases
}

func (w *Writer) setVersion(family rowcodec.Family, mutation rowcodec.Mutation, timestamp uint64, versionKind kind) {
	w.key = appendVersion(appendColumn(w.key, family, mutation.Column), timestamp, versionKind)
	if invariants.Enabled {
		checkDataKey(w.key)
	}
	w.Tree.Add(w.key, mutation.Value)
}

// addOutcome writes an outcome record whose value is timestamps.
func (w *Writer) addOutcome(primaryRow []byte, startTimestamp uint64, timestamps ...uint64) {
	w.key = appendVersion(appendColumnPrefix(w.key[:0], primaryRow, familyOutcome, nil), startTimestamp, kindValue)
	keyLength := len(w.key)
	for _, timestamp := range timestamps {
		w.key = binary.BigEndian.AppendUint64(w.key, timestamp)
	}
	w.Tree.Add(w.key[:keyLength], w.key[keyLength:])
}

// IsObserved reports whether committing the mutation notifies column's observer.
func IsObserved(column *pb.ObservedColumn, row []byte, mutation rowcodec.Mutation) bool {
	return (mutation.WritesCell() || mutation.Operation == rowcodec.OperationNotify) && bytes.Equal(mutation.Column, column.Column) && bytes.HasPrefix(row, column.TablePrefix)
}
