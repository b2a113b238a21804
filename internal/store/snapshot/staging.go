package snapshot

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/internal/lsm/table"
	"github.com/cutwater/cutwater/internal/lsm/transfer"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/rpc"
)

const (
	// stagingLifetime is how long the files of a failed transfer wait for it to resume. It covers
	// a reboot of the source, during which a shard under repair has no leader.
	stagingLifetime = 15 * time.Minute
	// lowDiskStagingLifetime replaces it on a disk that is low.
	lowDiskStagingLifetime = time.Minute
	stagingExpiryInterval  = 10 * time.Second
	// Each replica has other files, so only the source of a transfer can resume it. Other senders
	// are redirected to it until it has made no progress for as long as its files took to arrive,
	// and for at most maxSourceTimeout. After a restart that time follows from assumedBytesPerSecond.
	maxSourceTimeout      = 2 * time.Minute
	assumedBytesPerSecond = 32 << 20
	// A transfer that has sent nothing for senderIdleTimeout yields to another one of its
	// shard. Until then a deposed leader may finish what it began.
	senderIdleTimeout = 2 * time.Second
)

var errTransferReplaced = errors.New("another snapshot of the shard is being received")

// stagingTable holds the files that have been received for each shard, across transfers.
type stagingTable struct {
	mutex   sync.Mutex
	byShard map[uint64]*staging
	// slowNodeIDs are the stores that the coordinator counts as slow.
	slowNodeIDs []uint64
}

// staging is one transfer's use of a receiver. It is valid while it is in the table.
type staging struct {
	table    *stagingTable
	shardID  uint64
	receiver *transfer.Receiver

	// The mutex of the table guards these. idleTime is zero while the receiver is in use.
	idleTime time.Time
	// missingBytes is about what the transfer has yet to write.
	missingBytes int64
	progress     sourceProgress
	// chunkBytes is the byteCount of the last useReceiver.
	chunkBytes int64
	// preemptedNodeIDs are the sources that have lost the shard's transfer for their rate. Each does
	// so only once, so that a transfer ends even if every source is slow.
	preemptedNodeIDs []uint64
}

// sourceProgress describes the transfers of a shard from one source.
type sourceProgress struct {
	nodeID uint64
	// duration is the time that they have spent on files, up to lastTime.
	duration time.Duration
	lastTime time.Time
	// redirectTime is that of the first redirection since lastTime, or zero.
	redirectTime time.Time
	// isSlow is set if the last chunk took senderIdleTimeout. A source that was only interrupted
	// clears it with its next one.
	isSlow bool
	rate   transferRate
}

// isAwaited reports whether the source may still resume a transfer of which heldBytes have arrived.
func (p *sourceProgress) isAwaited(heldBytes int64) bool {
	if p.redirectTime.IsZero() {
		p.redirectTime = time.Now()
	}
	timeout := max(senderIdleTimeout, p.duration, time.Duration(heldBytes/assumedBytesPerSecond)*time.Second)
	return heldBytes > 0 && !p.isSlow && time.Since(p.redirectTime) < min(timeout, maxSourceTimeout)
}

// addSuspended fills an empty table with the receivers of an earlier process.
func (t *stagingTable) addSuspended(receivers []*transfer.Receiver) {
	t.byShard = map[uint64]*staging{}
	for _, receiver := range receivers {
		origin := receiver.GetOrigin()
		t.byShard[origin.TreeID] = &staging{
			table: t, shardID: origin.TreeID, receiver: receiver, idleTime: time.Now().Add(-senderIdleTimeout), progress: sourceProgress{nodeID: origin.NodeID},
		}
	}
}

func (t *stagingTable) setSlowNodes(nodeIDs []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.slowNodeIDs = nodeIDs
}

// yieldsTo reports whether the source of s is so slow that nodeID, which offers bulkBytes, replaces
// it even while it sends. The mutex of the table must be held.
func (s *staging) yieldsTo(nodeID uint64, bulkBytes int64) bool {
	sourceID, slowNodeIDs := s.progress.nodeID, s.table.slowNodeIDs
	if nodeID == sourceID || s.idleTime.IsZero() || slices.Contains(slowNodeIDs, nodeID) || slices.Contains(s.preemptedNodeIDs, sourceID) {
		return false
	}
	return s.progress.rate.isRestartFaster(bulkBytes-s.receiver.GetDiskBytes(), bulkBytes, slices.Contains(slowNodeIDs, sourceID))
}

// beginTransfer reuses the files of the shard's last transfer, or else uses emptyReceiver. It also
// returns how many bytes all transfers have yet to write, if this one has bulkBytes. It fails with a
// *multiraft.SourceRedirect while it waits for another source, for which canResume must hold.
func (t *stagingTable) beginTransfer(origin table.Origin, bulkBytes int64, emptyReceiver *transfer.Receiver, canResume func(nodeID uint64) bool) (s *staging, missingBytes int64, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s = &staging{table: t, shardID: origin.TreeID, receiver: emptyReceiver, idleTime: time.Now(), progress: sourceProgress{nodeID: origin.NodeID}}
	if last := t.byShard[s.shardID]; last != nil {
		isActive, sourceID := last.idleTime.IsZero() || time.Since(last.idleTime) < senderIdleTimeout, last.progress.nodeID
		switch s.preemptedNodeIDs = last.preemptedNodeIDs; {
		case last.yieldsTo(origin.NodeID, bulkBytes):
			s.preemptedNodeIDs = append(s.preemptedNodeIDs, sourceID)
		case sourceID != origin.NodeID && canResume(sourceID) && (isActive || last.progress.isAwaited(last.receiver.GetDiskBytes())):
			return nil, 0, &multiraft.SourceRedirect{NodeID: sourceID}
		case isActive:
			return nil, 0, errTransferReplaced
		}
		if s.receiver = last.receiver; sourceID == origin.NodeID {
			s.progress = last.progress
		}
	}
	t.byShard[s.shardID], s.missingBytes, s.progress.lastTime = s, bulkBytes-s.receiver.GetDiskBytes(), time.Now()
	for _, other := range t.byShard {
		missingBytes += max(other.missingBytes, 0)
	}
	return s, missingBytes, nil
}

// useReceiver calls use, which writes about byteCount, unless another transfer has replaced s.
func (s *staging) useReceiver(byteCount int, use func(*transfer.Receiver) error) error {
	if !s.updateIfValid(func() {
		s.idleTime, s.missingBytes, s.chunkBytes = time.Time{}, s.missingBytes-int64(byteCount), int64(byteCount)
	}) {
		return errTransferReplaced
	}
	defer s.updateIfValid(func() { s.idleTime = time.Now() })
	return use(s.receiver)
}

// recordProgress notes work of the source that a later transfer does not repeat.
func (s *staging) recordProgress() {
	s.updateIfValid(func() {
		elapsed := time.Since(s.progress.lastTime)
		s.progress = sourceProgress{nodeID: s.progress.nodeID, duration: s.progress.duration + elapsed, lastTime: time.Now(), isSlow: elapsed >= senderIdleTimeout, rate: s.progress.rate}
		// An empty chunk reports work that does not use the link.
		if s.chunkBytes > 0 {
			s.progress.rate.recordChunk(s.chunkBytes, elapsed)
		}
	})
}

// updateIfValid calls change with the mutex held, if s is still valid.
func (s *staging) updateIfValid(change func()) (isValid bool) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if isValid = s.table.byShard[s.shardID] == s; isValid {
		change()
	}
	return isValid
}

// suspendTransfer keeps the files for the next transfer, which may begin immediately.
func (s *staging) suspendTransfer() {
	_ = s.useReceiver(0, func(receiver *transfer.Receiver) error {
		receiver.Suspend()
		return nil
	})
	s.updateIfValid(func() { s.idleTime, s.missingBytes = time.Now().Add(-senderIdleTimeout), 0 })
}

// discardIdle deletes the files of the transfers that have received nothing for lifetime.
func (t *stagingTable) discardIdle(lifetime time.Duration) {
	var expired []*transfer.Receiver
	t.mutex.Lock()
	for shardID, s := range t.byShard {
		if !s.idleTime.IsZero() && time.Since(s.idleTime) >= lifetime {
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
	if s.updateIfValid(func() { delete(s.table.byShard, s.shardID) }) {
		s.receiver.Close()
	}
}
