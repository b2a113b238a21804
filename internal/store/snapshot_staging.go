package store

import (
	"errors"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/lsm"
)

const (
	// stagingLifetime is how long the files of a failed transfer wait for it to resume.
	stagingLifetime = time.Minute
	// A transfer that has sent nothing for senderIdleTimeout yields to another one of its
	// shard. Until then a deposed leader may finish what it began.
	senderIdleTimeout = 2 * time.Second
)

var errTransferReplaced = errors.New("another snapshot of the shard is being received")

// stagingTable holds the files that have been received for each shard, across transfers.
// The zero value is empty.
type stagingTable struct {
	mutex   sync.Mutex
	byShard map[uint64]*staging
}

// staging is one transfer's use of a receiver. It is valid while it is in the table.
type staging struct {
	table    *stagingTable
	shardID  uint64
	receiver *lsm.Receiver

	// The mutex of the table guards these. idleTime is zero while the receiver is in use.
	idleTime time.Time
	// missingBytes is about what the transfer has yet to write.
	missingBytes int64
}

// begin takes over the files of the shard's last transfer, or else uses emptyReceiver. It also
// returns how many bytes all transfers have yet to write, if this one has bulkBytes.
func (t *stagingTable) begin(shardID uint64, bulkBytes int64, emptyReceiver *lsm.Receiver) (s *staging, missingBytes int64, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s = &staging{table: t, shardID: shardID, receiver: emptyReceiver, idleTime: time.Now()}
	if last := t.byShard[shardID]; last != nil {
		if last.idleTime.IsZero() || time.Since(last.idleTime) < senderIdleTimeout {
			return nil, 0, errTransferReplaced
		}
		s.receiver = last.receiver
	} else if t.byShard == nil {
		t.byShard = map[uint64]*staging{}
	}
	t.byShard[shardID], s.missingBytes = s, bulkBytes-s.receiver.GetDiskBytes()
	for _, other := range t.byShard {
		missingBytes += max(other.missingBytes, 0)
	}
	return s, missingBytes, nil
}

// useReceiver calls use, which writes about byteCount, unless another transfer has taken over.
func (s *staging) useReceiver(byteCount int, use func(*lsm.Receiver) error) error {
	if !s.update(func() { s.idleTime, s.missingBytes = time.Time{}, s.missingBytes-int64(byteCount) }) {
		return errTransferReplaced
	}
	defer s.update(func() { s.idleTime = time.Now() })
	return use(s.receiver)
}

// update calls change with the mutex held, if s is still valid.
func (s *staging) update(change func()) (isValid bool) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if isValid = s.table.byShard[s.shardID] == s; isValid {
		change()
	}
	return isValid
}

// suspend keeps the complete files for the next transfer, which may begin at once.
func (s *staging) suspend() {
	_ = s.useReceiver(0, func(receiver *lsm.Receiver) error {
		receiver.DiscardUnfinished()
		return nil
	})
	if s.update(func() { s.idleTime, s.missingBytes = time.Now().Add(-senderIdleTimeout), 0 }) {
		time.AfterFunc(stagingLifetime, s.discard)
	}
}

// discard deletes the files that no replica uses.
func (s *staging) discard() {
	if s.update(func() { delete(s.table.byShard, s.shardID) }) {
		s.receiver.Close()
	}
}
