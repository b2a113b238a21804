package blocklist

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/linkindex/internal/sweep"
)

// A full disk may admit only the transactions that set no value, and the pages that it refuses
// hold the watermark back. A block is a way to free space, so it depends on neither.

// sweepCheckInterval is the delay between two scans for unswept pages on such a disk.
const sweepCheckInterval = time.Second

// WaitUntilAttempted returns once the changes at or below through are processed, or a full disk has refused
// them. It does not wait for quarantined pages, which stay notified. If it has passed over any page,
// progress.Processed is below through.
func (s *Sweeper) WaitUntilAttempted(ctx context.Context, through client.Timestamp) (progress client.Progress, err error) {
	err = indexwait.PollUntil(ctx, indexwait.PollInterval, func() (_ bool, err error) {
		progress, err = indexwait.GetProgress(ctx, s.cluster)
		return sweep.GetAttemptedTimestamp(progress) >= through, err
	})
	return progress, err
}

// blockIndexedVersions applies the blocks to the indexed version of each of rows that has a newer
// source version. The observer would do that by indexing the source, which a full disk may refuse.
// The pages stay notified, and a concurrent run of the observer conflicts on the indexed cell.
func (s *Sweeper) blockIndexedVersions(ctx context.Context, rows []string) error {
	for _, row := range rows {
		_, err := s.cluster.UpdateWithOptions(ctx, sweepWriteOptions, func(transaction client.ReadWriter) error {
			rows := []string{row}
			cells, err := schema.ReadVersions(ctx, transaction, rows)
			if err != nil || bytes.Equal(cells[0].Value, cells[1].Value) {
				return err
			}
			// The indexed version stands in for the source.
			return s.indexVersions(ctx, transaction, rows, []client.Cell{cells[1], cells[1]})
		})
		if err != nil && !errors.Is(err, client.ErrDiskFull) {
			return err
		}
	}
	return nil
}
