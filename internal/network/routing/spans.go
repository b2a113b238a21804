package routing

import (
	"bytes"
	"context"
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// MinSubrangeBytes takes a store about 50 ms to scan, which is worth a request.
const MinSubrangeBytes = 32 << 20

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
// maxRangesPerShard ranges of about equal size, and of at least minBytes. The results are in order.
func (r *Router) CutSpan(
	ctx context.Context, start, end []byte, minBytes int64, maxRangesPerShard int,
) (subranges []*pb.RangeSize, err error) {
	request := &pb.CutRangeRequest{MinPieceBytes: minBytes, MaxPieceCount: int64(maxRangesPerShard)}
	body := &pb.Request_CutRange{CutRange: request}
	err = r.CallSpan(ctx, start, end, &pb.Request{Body: body}, func(response *pb.Response) { subranges = append(subranges, response.CutRange.Pieces...) })
	if err != nil {
		return nil, err
	}
	slices.SortFunc(subranges, func(first, second *pb.RangeSize) int { return bytes.Compare(first.Start, second.Start) })
	return subranges, nil
}
