package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/proto/pb"
)

// ErrInconsistent reports a backup whose files are intact, but whose link index has
// tables that disagree.
var ErrInconsistent = errors.New("the backup is inconsistent")

// CheckContent verifies the checksum of every file and decodes every chunk, parallelism
// files at a time. Only if all are intact can it fail with ErrInconsistent. It adds its
// progress to checkedBytes. Partition 1 of a whole backup checks the files of all partitions.
// The totals of any other partition are left to JoinSummaries.
func (r *Reader) CheckContent(ctx context.Context, parallelism int, checkedBytes *atomic.Int64) (Summary, error) {
	hasNotifications := slices.ContainsFunc(r.Observers, func(observer api.Observer) bool {
		return observer.Name == linkindex.ObserverName && !observer.IsBackfilling
	})
	hasAllFiles := r.Partition.IsWhole() || (r.isSelection && r.Partition.Index == 0)
	checker := &linkindex.TotalsChecker{ListsPendingRows: hasNotifications && !r.Partition.IsWhole() && !r.isSelection}
	checkFiles := func(files []File) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(parallelism)
		for _, file := range files {
			group.Go(func() error {
				return checker.AddRange(func(rows *linkindex.RangeCounter) error { return r.checkFile(ctx, file, rows, checkedBytes) })
			})
		}
		return group.Wait()
	}
	err := checkFiles(r.Files)
	summary := Summary{checker.GetTotals(), r.Observers, r.Range, checker.GetPendingRows()}
	if err != nil || !hasAllFiles {
		return summary, err
	}
	if err := checkFiles(r.otherFiles); err != nil {
		return summary, err
	}
	return summary, checkTotals(checker, hasNotifications)
}

// CountCheckedBytes returns the size of the files that CheckContent reads.
func (r *Reader) CountCheckedBytes() int64 {
	return r.CountBytes() + (&Manifest{Files: r.otherFiles}).CountBytes()
}

// BuildNotificationChunk returns a chunk that notifies the link observer of pageRows, a part of
// Summary.PendingPageRows. Its run has no effect on a page that is indexed.
func (r *Reader) BuildNotificationChunk(pageRows [][]byte) []byte {
	chunk := &pb.BackupChunk{}
	for _, row := range pageRows {
		chunk.Notifications = append(chunk.Notifications, &pb.BackupNotification{Observer: linkindex.ObserverName, Row: row, Timestamp: uint64(r.Snapshot.Timestamp())})
	}
	return api.CompressChunk(pb.MustMarshal(chunk))
}

func checkTotals(checker *linkindex.TotalsChecker, hasNotifications bool) error {
	if err := checker.CheckTotals(hasNotifications); err != nil {
		return fmt.Errorf("%w: %w", ErrInconsistent, err)
	}
	return nil
}

func (r *Reader) checkFile(ctx context.Context, file File, rows *linkindex.RangeCounter, checkedBytes *atomic.Int64) error {
	for chunk, err := range r.decodeChunks(ctx, file, checkedBytes) {
		if err != nil {
			return err
		}
		countChunk(chunk, rows)
		r.findIDRecord(chunk)
	}
	return nil
}

// decodeChunk makes every check that the gateway and the stores make on an import.
func decodeChunk(content []byte) (*pb.BackupChunk, error) {
	encoded, err := api.DecompressChunk(content)
	if err != nil {
		return nil, err
	}
	chunk := &pb.BackupChunk{}
	return chunk, cmp.Or(chunk.UnmarshalVTUnsafe(encoded), rowcodec.ValidateChunk(chunk, nil, rowcodec.MaxRow))
}

func countChunk(chunk *pb.BackupChunk, rows *linkindex.RangeCounter) {
	for rowKey, mutations := range rowcodec.Batch(chunk.Cells).All() {
		table, row := rowcodec.SplitRowKey(rowKey)
		for mutation := range mutations.All() {
			rows.AddCell(table, row, mutation.Column, mutation.Value, mutation.Operation == rowcodec.OperationCopy)
		}
	}
	var values rowcodec.Vector
	for rowKey, mutations := range rowcodec.Batch(chunk.Counters).All() {
		table, _ := rowcodec.SplitRowKey(rowKey)
		for mutation := range mutations.All() {
			values = values[:0].AddEncoded(mutation.Value)
			rows.AddCounter(table, mutation.Column, values)
		}
	}
	for _, notification := range chunk.Notifications {
		table, row := rowcodec.SplitRowKey(notification.Row)
		rows.AddNotification(notification.Observer, table, row)
	}
}
