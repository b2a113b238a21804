package linkindex

import (
	"context"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/observer"
)

// An exhausted disk admits only the transactions that set no value, and the pages that it refuses
// hold the watermark back. A block is a way to free space, so it depends on neither.

// sweepCheckInterval is the delay between two scans for unswept pages on an exhausted disk.
const sweepCheckInterval = time.Second

// replacementWriter is for the writes of a block that add no lasting data, such as a tombstone in
// place of a page. It makes each a Copy, which an exhausted disk admits like a deletion.
type replacementWriter struct{ client.ReadWriter }

// Set implements client.ReadWriter.
func (w replacementWriter) Set(key client.Key, value []byte) {
	w.Copy(client.Cell{Key: key, Value: value, Exists: true}, key.Column)
}

// isStalledByFullDisk reports whether the workers have tried nearly all changes at or below
// through, and a full disk has refused some.
func isStalledByFullDisk(progress client.Progress, through client.Timestamp) bool {
	return progress.Stable >= through && progress.Backlog <= sweepBatchRows && slices.ContainsFunc(progress.BlockedRows, isBlockedByFullDisk)
}

// waitUntilAttempted returns once the changes at or below through are processed, or isStalledByFullDisk
// holds. It does not wait for quarantined pages, which stay notified. If it has passed over any page,
// progress.Processed is below through.
func (x *Index) waitUntilAttempted(ctx context.Context, through client.Timestamp) (progress client.Progress, err error) {
	err = pollUntil(ctx, sweepPollInterval, func() (_ bool, err error) {
		progress, err = observer.GetProgress(ctx, x.cluster, x.Observer())
		return progress.ProcessedExceptQuarantined >= through || isStalledByFullDisk(progress, through), err
	})
	return progress, err
}
