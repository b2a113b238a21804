package leader

import (
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/proto/pb"
)

// newPrewrite validates and admits a request.
func (l *Leader) newPrewrite(c *Call, request *pb.PrewriteRequest) (concurrency.Operation, error) {
	var span rowcodec.RowSpan
	rows, err := rowcodec.DecodeRows(request)
	if err == nil {
		span, err = rows.Validate(c.Start, c.End)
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
	l.sampleWrites(lock)
	lock.SummarizeVersions()
	return concurrency.NewPrewrite(lock, request.FirstStartTimestamp), nil
}
