package routing

import (
	"bytes"
	"context"
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// minPieceBytes takes a store about 50 ms to scan, which is worth a request.
const minPieceBytes = 32 << 20

// ListBoundaries returns the row keys between start and end at which a shard starts.
func (r *Router) ListBoundaries(ctx context.Context, start, end []byte) (boundaries [][]byte, err error) {
	shards, err := r.ListShards(ctx, start, end)
	for _, shard := range shards {
		if bytes.Compare(shard.Start, start) > 0 {
			boundaries = append(boundaries, shard.Start)
		}
	}
	return boundaries, err
}

// CutSpan cuts [start, end) at the shard boundaries, and each large shard into up to
// maxPiecesPerShard ranges of about equal size. The results are in order.
func (r *Router) CutSpan(ctx context.Context, start, end []byte, maxPiecesPerShard int) (pieces []*pb.RangeSize, err error) {
	body := &pb.Request_CutRange{CutRange: &pb.CutRangeRequest{MinPieceBytes: minPieceBytes, MaxPieceCount: int64(maxPiecesPerShard)}}
	err = r.CallSpan(ctx, start, end, &pb.Request{Body: body}, func(response *pb.Response) { pieces = append(pieces, response.CutRange.Pieces...) })
	if err != nil {
		return nil, err
	}
	slices.SortFunc(pieces, func(first, second *pb.RangeSize) int { return bytes.Compare(first.Start, second.Start) })
	return pieces, nil
}
