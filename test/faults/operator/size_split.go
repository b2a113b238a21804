package operator

import (
	"context"
	"sync"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// SplitLargeShards halves each shard that reaches maxBytes, until ctx ends. A cluster does
// not split by size, so without this a test's data would stay in few shards.
func (o *Operator) SplitLargeShards(ctx context.Context, maxBytes int64) {
	rpc.Repeat(ctx, pollInterval, func() {
		ctx, cancel := context.WithTimeout(ctx, topologyTimeout)
		defer cancel()
		status, _ := o.GetStatus(ctx)
		var group sync.WaitGroup
		for _, shard := range status.GetShards() {
			if shard.Report.ByteCount >= maxBytes {
				group.Go(func() { o.splitAtMiddleRow(ctx, shard.Report) })
			}
		}
		group.Wait()
	})
}

// splitAtMiddleRow ignores errors, since the next poll finds the shard again.
func (o *Operator) splitAtMiddleRow(ctx context.Context, report *pb.ShardReport) {
	response, _ := o.Router.CallRow(ctx, report.Shard.Start, &pb.Request{Body: &pb.Request_Sample{Sample: &pb.SampleRequest{Epoch: report.Shard.Epoch, QuantileCount: 9}}})
	rows := response.GetSample().GetLoadRows()
	if len(rows) == 0 || response.Sample.FileBytes > report.ByteCount/2 {
		rows = response.GetSample().GetByteRows()
	}
	if len(rows) > 0 {
		_, _ = o.Router.CallRow(ctx, rows[len(rows)/2], &pb.Request{Body: &pb.Request_Split{Split: &pb.SplitRequest{}}})
	}
}
