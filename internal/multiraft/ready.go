package multiraft

import (
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// handleReady starts the replica's pending work. Messages and writes leave at the end of the loop's iteration.
func (g *Group) handleReady() {
	h, ready := g.host, g.replica.Ready()
	defer g.replica.Advance()
	g.handleRecoveryResults(ready)
	for _, message := range ready.Messages {
		if h.transport.Enqueue(message.NodeID, message.Body); len(message.Body.Entries) > 0 {
			h.writeHold.recordSentEntries(message.NodeID)
		}
	}
	for _, write := range ready.Writes {
		g.writeLog(write)
	}
	if len(ready.ApplyTasks) > 0 {
		g.applyQueue.Push(ready.ApplyTasks...)
	}
	for _, read := range ready.EntryReads {
		g.tasks.Go(func() { g.serveEntryRead(read) })
	}
	g.submitRegistryRequests(ready)
	g.startSnapshots(ready)
	g.setFallbackTimer(ready.NeedsFallback)
	if ready.NeedsProbeRound {
		h.enqueueProbeRound()
	}
	if ready.NeedsLeadershipTransfer {
		g.tasks.Go(func() { g.transferBeforeRemoval(0) })
	}
	g.progress.appliedIndex.Store(g.getAppliedIndex())
	g.advanceReplay(g.getAppliedIndex())
}

func (g *Group) setFallbackTimer(isNeeded bool) {
	switch {
	case isNeeded && g.fallbackTimer == nil:
		g.fallbackTimer = time.AfterFunc(timing.QuorumFallbackTimeout, func() {
			g.enqueueEvent(func() {
				g.setFallbackTimer(false)
				g.replica.SendDeferredMessages()
			})
		})
	case !isNeeded && g.fallbackTimer != nil:
		g.fallbackTimer.Stop()
		g.fallbackTimer = nil
	}
}

func (g *Group) getAppliedIndex() uint64 { return g.replica.GetProgress().AppliedIndex }
