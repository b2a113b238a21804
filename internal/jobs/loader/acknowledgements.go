package loader

// acknowledger calls Config.Acknowledge, unless that is nil.
type acknowledger struct {
	acknowledge       func(recordCount int64) error
	settled           fileProgress
	acknowledgedCount int64
}

// addBatch acknowledges a settled batch, unless it has or follows a WARC record that is
// committed only after the end of the input: a revisit, or a response that waits for its request.
func (a *acknowledger) addBatch(batch *ingestBatch) error {
	isReordered := false
	for file, progress := range batch.progressByFile {
		isReordered = isReordered || file.isReordered.Load()
		a.settled.addProgress(progress)
	}
	if isReordered || a.settled.PendingRevisitCount > 0 {
		return nil
	}
	return a.acknowledgeSettledRecords()
}

func (a *acknowledger) acknowledgeSettledRecords() error {
	if a.acknowledge == nil || a.settled.RecordCount == a.acknowledgedCount {
		return nil
	}
	a.acknowledgedCount = a.settled.RecordCount
	return a.acknowledge(a.acknowledgedCount)
}
