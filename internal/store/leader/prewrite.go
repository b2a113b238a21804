package leader

import (
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/proto/pb"
)

// newPrewrite validates and admits a request.
func (l *Leader) newPrewrite(c *Call, request *pb.PrewriteRequest) (concurrency.Operation, error) {
	var span rowcodec.RowSpan
	rows, err := rowcodec.DecodeRows(request)
	sampler, hasher := newWriteSampler(rows, 1), concurrency.NewCellHasher(rows)
	if err == nil {
		span, err = rows.ValidateAndVisit(c.Start, c.End, func(row []byte, mutations rowcodec.Mutations, encodedBytes int) {
			hasher.AddRow(row, mutations)
			sampler.addRow(row, mutations, encodedBytes)
		})
	}
	if err != nil {
		return nil, pb.NewFailure(pb.Failure_INVALID, "prewrite: %v", err)
	}
	lock := &mvcc.Lock{StartTimestamp: request.StartTimestamp, PrimaryRow: request.PrimaryRow, Rows: rows, CompressedRows: request.CompressedRows, RowSpan: span}
	if primary, others := lock.Partition(lock.PrimaryRow, rowcodec.GetSuccessor(lock.PrimaryRow)); primary != nil && others != nil {
		return nil, pb.NewFailure(pb.Failure_INVALID, "prewrite: primary row %q must have a request of its own", lock.PrimaryRow)
	}
	if err := l.admitWrite(c, lock.Rows, span.RowCount); err != nil {
		return nil, err
	}
	l.reads.recordWrite(&sampler)
	lock.SummarizeVersions()
	return concurrency.NewPrewrite(lock, hasher, request.FirstStartTimestamp, c.Context.Done()), nil
}
