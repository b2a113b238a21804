package multiraft

import "time"

// maxWriteHold covers the skew of the nodes' timers and a message within a region.
const maxWriteHold = 3 * time.Millisecond

// writeHold lets the paced proposals of neighboring nodes share an fsync. All nodes propose at the
// same tick, and a node's followers usually lead other groups of it. So it defers its log writes
// until their appends have arrived too. Its own entries cannot commit before that round trip anyway.
//
// The event loop owns it.
type writeHold struct {
	// isStarting is set in an iteration that has paced proposals.
	isStarting     bool
	awaitedNodeIDs map[uint64]bool
	// lastAppendTimes has, by node ID, when entries last arrived from that node.
	lastAppendTimes map[uint64]time.Time
	// timer runs while awaitedNodeIDs is not empty. Its expiry must be followed by release.
	timer *time.Timer
}

func newWriteHold() *writeHold {
	w := &writeHold{awaitedNodeIDs: map[uint64]bool{}, lastAppendTimes: map[uint64]time.Time{}, timer: time.NewTimer(maxWriteHold)}
	w.timer.Stop()
	return w
}

func (w *writeHold) recordSentEntries(nodeID uint64) {
	if w.isStarting && time.Since(w.lastAppendTimes[nodeID]) > maxWriteHold {
		if !w.isHolding() {
			w.timer.Reset(maxWriteHold)
		}
		w.awaitedNodeIDs[nodeID] = true
	}
}

func (w *writeHold) recordReceivedEntries(nodeID uint64) {
	w.lastAppendTimes[nodeID] = time.Now()
	if delete(w.awaitedNodeIDs, nodeID); !w.isHolding() {
		w.timer.Stop()
	}
}

func (w *writeHold) isHolding() bool { return len(w.awaitedNodeIDs) > 0 }

func (w *writeHold) release() { clear(w.awaitedNodeIDs) }
