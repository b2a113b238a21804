package replication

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
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// attachDiskFaults restarts the nodes one by one.
func (f *fixture) attachDiskFaults(nodes []*clustertest.Node) map[*clustertest.Node]*diskFault {
	faults := map[*clustertest.Node]*diskFault{}
	for _, node := range nodes {
		faults[node] = f.attachDiskFault(node)
		time.Sleep(5 * time.Second)
	}
	return faults
}

func (d *diskFault) delayOperations(matches func(errorfs.Op) bool, delay time.Duration) {
	d.setInjector(func(operation errorfs.Op) error {
		if matches(operation) {
			_ = rpc.Sleep(d.f.ctx, delay)
		}
		return nil
	})
}

func (f *fixture) isStoreSlow(node *clustertest.Node) bool {
	return slices.ContainsFunc(f.getStatus().Stores, func(store *pb.StoreStatus) bool {
		return store.Store.Name == node.Name && store.SlowCause != ""
	})
}

// Only one of three stores can count as slow, so no takeover ends this leadership.
func TestStoreWithHungDiskHandsOverWhileAnotherIsSlow(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		faults := f.attachDiskFaults(f.StoreNodes)
		leader := f.findLeader(firstShardID, f.StoreNodes)
		follower := excludeNode(f.StoreNodes, leader)[0]
		faults[follower].delayOperations(isLogSync, 300*time.Millisecond)
		f.waitUntil("the follower is slow", func() bool {
			f.setCell("a", "value")
			return f.isStoreSlow(follower)
		})
		_, unblock := faults[leader].blockOperations(isLogSync)
		defer unblock()
		ctx, cancel := context.WithTimeout(f.ctx, 8*time.Second)
		defer cancel()
		_, err := f.router.CallRow(ctx, encodeRow("b"), newPrewrite("b", "b", f.allocateTimestamp()))
		require.NoError(t, err)
	})
}

// Failure: only writes are timed, so the store keeps its leaders.
func TestStoreWithSlowReadsIsNamedAndLosesItsLeaders(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, time.Hour} {
		t.Run(delay.String(), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				// Each row has a block of its own, so the cache serves no first read of a row.
				const rowCount = 16
				value := strings.Repeat("x", 32<<10)
				for index := range rowCount {
					f.setCell(fmt.Sprint("a", index), value)
				}
				// A split moves the rows from memory to a run file.
				f.splitShard("m")
				faults := f.attachDiskFaults(f.StoreNodes)
				leader := f.findLeader(firstShardID, f.StoreNodes)
				faults[leader].delayOperations(func(operation errorfs.Op) bool {
					return operation.Kind == errorfs.OpFileReadAt && isRunFile(operation.Path)
				}, delay)
				f.startTask(func(ctx context.Context) {
					for index := 0; rpc.Sleep(ctx, 100*time.Millisecond) == nil; index++ {
						row := fmt.Sprint("a", index%rowCount)
						_, _ = f.router.CallRow(ctx, encodeRow(row), newRead(row, 0))
					}
				})
				time.Sleep(10 * time.Second)
				require.True(t, f.isStoreSlow(leader))
				require.NotEqual(t, leader.Name, f.findLeader(firstShardID, f.StoreNodes).Name)
				require.Equal(t, value, f.getCell("a0"))
			})
		})
	}
}
