package sharding

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the step is committed, and each replica panics whenever it applies that entry.
func TestMergeStepWithoutBothShardsIsRejected(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		right := f.SplitShard(fixture.BoundaryRow)
		for _, intent := range []*pb.MergeIntent{nil, {Left: f.GetShard(fixture.LeftRow)}, {Right: right}} {
			for _, step := range []pb.MergeCommand_Step{pb.MergeCommand_UNFREEZE, pb.MergeCommand_FREEZE} {
				err := f.CallRow(fixture.RightRow, &pb.Request{Body: &pb.Request_Freeze{Freeze: &pb.MergeCommand{Step: step, Intent: intent}}})
				fixture.RequireFailure(t, pb.Failure_INVALID, err)
			}
			_, err := f.CallStore(f.GetStoreID(f.StoreNodes[0]), &pb.Request{Body: &pb.Request_AwaitFreeze{AwaitFreeze: cmp.Or(intent, &pb.MergeIntent{})}})
			fixture.RequireFailure(t, pb.Failure_INVALID, err)
		}
		f.SetCell(fixture.RightRow, "written")
		require.Equal(t, "written", f.GetCell(fixture.RightRow))
	})
}
