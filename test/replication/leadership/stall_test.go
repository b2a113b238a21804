package leadership

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func isStoreSlow(f *fixture.Fixture, node *clustertest.Node) bool {
	return slices.ContainsFunc(f.GetStatus().Stores, func(store *pb.StoreStatus) bool {
		return store.Store.Name == node.Name && store.SlowCause != ""
	})
}

// Only one of three stores can count as slow, so no takeover ends this leadership.
func TestStoreWithHungDiskHandsOverWhileAnotherIsSlow(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		faults := f.AttachDiskFaults(f.StoreNodes)
		leader := f.FindLeader(fixture.FirstShardID, f.StoreNodes)
		follower := fixture.ExcludeNode(f.StoreNodes, leader)[0]
		faults[follower].DelayOperations(fixture.IsLogSync, 300*time.Millisecond)
		f.WaitUntil("the follower is slow", func() bool {
			f.SetCell("a", "value")
			return isStoreSlow(f, follower)
		})
		_, unblock := faults[leader].BlockOperations(fixture.IsLogSync)
		defer unblock()
		ctx, cancel := context.WithTimeout(f.Ctx, 8*time.Second)
		defer cancel()
		_, err := f.Router.CallRow(ctx, fixture.EncodeRow("b"), fixture.NewPrewrite("b", "b", f.AllocateTimestamp()))
		require.NoError(t, err)
	})
}

// Failure: only writes are timed, so the store keeps its leaders.
func TestStoreWithSlowReadsIsNamedAndLosesItsLeaders(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, time.Hour} {
		t.Run(delay.String(), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				// Each row has a block of its own, so the cache serves no first read of a row.
				const rowCount = 16
				value := strings.Repeat("x", 32<<10)
				for index := range rowCount {
					f.SetCell(fmt.Sprint("a", index), value)
				}
				// A split moves the rows from memory to a run file.
				f.SplitShard("m")
				faults := f.AttachDiskFaults(f.StoreNodes)
				leader := f.FindLeader(fixture.FirstShardID, f.StoreNodes)
				faults[leader].DelayOperations(func(operation errorfs.Op) bool {
					return operation.Kind == errorfs.OpFileReadAt && fixture.IsRunFile(operation.Path)
				}, delay)
				f.StartTask(func(ctx context.Context) {
					for index := 0; rpc.Sleep(ctx, 100*time.Millisecond) == nil; index++ {
						row := fmt.Sprint("a", index%rowCount)
						_, _ = f.Router.CallRow(ctx, fixture.EncodeRow(row), fixture.NewRead(row, 0))
					}
				})
				time.Sleep(10 * time.Second)
				require.True(t, isStoreSlow(f, leader))
				require.NotEqual(t, leader.Name, f.FindLeader(fixture.FirstShardID, f.StoreNodes).Name)
				require.Equal(t, value, f.GetCell("a0"))
			})
		})
	}
}
