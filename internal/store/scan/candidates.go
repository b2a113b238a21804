package scan

import (
	"bytes"
	"context"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// ReadCandidates returns the next page of the call's rows. A replica that has applied the seal has
// all candidates, so even a deposed leader may answer.
func (s *Scanner) ReadCandidates(l *leader.Leader, c leader.Call, request *pb.CandidatesRequest) (*pb.CandidatesResponse, error) {
	if !c.AdmittedRestore.GetIsSealed() || c.AdmittedRestore.BackupId != request.BackupId {
		return nil, replica.NewRestoreFailure(l.Replica.GetState(), request.BackupId)
	}
	candidateKey := c.AdmittedRestore.CandidateKey
	if candidateKey != 0 && !request.AcceptsCandidateKey {
		return nil, pb.NewFailure(pb.Failure_INVALID, "a later release has begun the %s; continue it with that release", pb.DescribeImport(request.BackupId))
	}
	ctx, cancel := context.WithDeadline(c.Context, c.Deadline)
	defer cancel()
	release, err := s.acquirePermits(ctx, false)
	if err != nil {
		return nil, err
	}
	defer release()
	buffer := scanBufferPool.Get().(*rowcodec.Batch)
	defer scanBufferPool.Put(buffer)
	response := &pb.CandidatesResponse{CandidateKey: candidateKey}
	err = l.ReadEngine(c.Start, c.End, 0, func(reader *mvcc.Reader) {
		*buffer, response.Resume = reader.AppendCandidates((*buffer)[:0], request.ColumnKey, candidateKey, scanPageBytes)
	})
	if err != nil {
		return nil, err
	}
	if response.CompressedRows = buffer.Compress(); response.CompressedRows == nil {
		response.Rows = bytes.Clone(*buffer)
	}
	return response, nil
}
