package snapshot

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
)

const (
	// stagingLifetime is how long the files of a failed transfer wait for it to resume. It covers
	// a reboot of the source, during which a shard under repair has no leader.
	stagingLifetime = 15 * time.Minute
	// lowDiskStagingLifetime replaces it on a disk that is low.
	lowDiskStagingLifetime = time.Minute
	stagingExpiryInterval  = 10 * time.Second
	// A transfer that has received nothing for senderIdleTimeout yields to another one of its
	// shard. Until then a deposed leader may finish what it began.
	senderIdleTimeout = 2 * time.Second
)

var errTransferReplaced = errors.New("another snapshot of the shard is being received")

// stagingTable holds the files that have been received for each shard, across transfers.
type stagingTable struct {
	mutex   sync.Mutex
	byShard map[uint64]*staging
}

// staging is one transfer's use of a receiver. It is valid while it is in the table.
type staging struct {
	table    *stagingTable
	receiver *transfer.Receiver
	// cancel ends the transfer's requests to other stores.
	cancel context.CancelFunc

	// The mutex of the table guards these.
	isReceiverInUse bool
	progressTime    time.Time
	// missingBytes is about what the transfer has yet to write.
	missingBytes int64
}

// addSuspended fills an empty table with the receivers of an earlier process.
func (t *stagingTable) addSuspended(receivers []*transfer.Receiver) {
	t.byShard = map[uint64]*staging{}
	for _, receiver := range receivers {
		t.byShard[receiver.TreeID] = &staging{table: t, receiver: receiver, cancel: func() {}, progressTime: time.Now().Add(-senderIdleTimeout)}
	}
}

// beginTransfer reuses the files of the shard's last transfer, or else uses emptyReceiver.
func (t *stagingTable) beginTransfer(emptyReceiver *transfer.Receiver, cancel context.CancelFunc) (*staging, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := &staging{table: t, receiver: emptyReceiver, cancel: cancel, progressTime: time.Now()}
	if last := t.byShard[emptyReceiver.TreeID]; last != nil {
		if time.Since(last.progressTime) < senderIdleTimeout {
			return nil, errTransferReplaced
		}
		// The next offer finds the receiver free.
		if last.cancel(); last.isReceiverInUse {
			return nil, errTransferReplaced
		}
		s.receiver = last.receiver
	}
	t.byShard[s.receiver.TreeID] = s
	return s, nil
}

// useReceiver calls use, unless another transfer has replaced s.
func (s *staging) useReceiver(use func(*transfer.Receiver) error) error {
	if !s.updateIfValid(func() { s.isReceiverInUse, s.progressTime = true, time.Now() }) {
		return errTransferReplaced
	}
	defer s.updateIfValid(func() { s.isReceiverInUse = false })
	return use(s.receiver)
}

// setMissingBytes returns how many bytes all transfers have yet to write.
func (s *staging) setMissingBytes(byteCount int64) (totalBytes int64) {
	s.updateIfValid(func() {
		s.missingBytes = byteCount
		for _, other := range s.table.byShard {
			totalBytes += max(other.missingBytes, 0)
		}
	})
	return totalBytes
}

func (s *staging) recordProgress(byteCount int) {
	s.updateIfValid(func() { s.progressTime, s.missingBytes = time.Now(), s.missingBytes-int64(byteCount) })
}

// updateIfValid calls change with the mutex held, if s is still valid.
func (s *staging) updateIfValid(change func()) (isValid bool) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if isValid = s.table.byShard[s.receiver.TreeID] == s; isValid {
		change()
	}
	return isValid
}

// suspendTransfer keeps the files for the next transfer, which may begin immediately.
func (s *staging) suspendTransfer() {
	s.cancel()
	s.updateIfValid(func() { s.progressTime, s.missingBytes = time.Now().Add(-senderIdleTimeout), 0 })
}

// discardIdle deletes the files of the transfers that have received nothing for lifetime.
func (t *stagingTable) discardIdle(lifetime time.Duration) {
	var expired []*transfer.Receiver
	t.mutex.Lock()
	for shardID, s := range t.byShard {
		if !s.isReceiverInUse && time.Since(s.progressTime) >= lifetime {
			expired = append(expired, s.receiver)
			delete(t.byShard, shardID)
		}
	}
	t.mutex.Unlock()
	for _, receiver := range expired {
		receiver.Close()
	}
}

// ExpireStagedFiles runs until the store stops.
func (r *Receiver) ExpireStagedFiles() {
	rpc.Repeat(r.ctx, stagingExpiryInterval, func() {
		if r.Engine.Disk.GetSpareBytes(diskspace.Rebalance) >= 0 {
			r.DiscardIdleTransfers(stagingLifetime)
		} else {
			r.DiscardIdleTransfers(lowDiskStagingLifetime)
		}
	})
}

// discardFiles deletes the files that no replica uses.
func (s *staging) discardFiles() {
	if s.updateIfValid(func() { delete(s.table.byShard, s.receiver.TreeID) }) {
		s.receiver.Close()
	}
}
