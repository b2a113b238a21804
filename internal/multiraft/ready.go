package multiraft

// handleReady starts the replica's pending work. Messages and writes leave at the end of the loop's iteration.
func (g *Group) handleReady() {
	h, ready := g.host, g.replica.Ready()
	defer g.replica.Advance()
	g.handleRecoveryResults(ready)
	for _, message := range ready.Messages {
		h.transport.Enqueue(message.NodeID, message.Body)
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
	if ready.NeedsProbeRound {
		h.enqueueProbeRound()
	}
	if ready.NeedsLeadershipTransfer {
		g.tasks.Go(func() { g.transferBeforeRemoval(0) })
	}
	g.progress.appliedIndex.Store(g.getAppliedIndex())
	g.advanceReplay(g.getAppliedIndex())
}

func (g *Group) getAppliedIndex() uint64 { return g.replica.GetProgress().AppliedIndex }
