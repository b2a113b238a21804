package protocol_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// measureCellTableBytes returns the live bytes of the hash tables of ownerType that the heap profile
// has sampled, which is a lower bound. An empty ownerType selects both commit caches and locks.
func measureCellTableBytes(ownerType string) (byteCount int64) {
	// The profile is up to two collections old.
	runtime.GC()
	runtime.GC()
	records := make([]runtime.MemProfileRecord, 1<<16)
	count, _ := runtime.MemProfile(records, false)
	for _, record := range records[:count] {
		hasMethodOf := func(typeName string) bool {
			return slices.ContainsFunc(record.Stack(), func(address uintptr) bool {
				return strings.Contains(runtime.FuncForPC(address-1).Name(), "concurrency.(*"+typeName)
			})
		}
		if hasMethodOf("cellTable") && hasMethodOf(ownerType) {
			byteCount += record.InUseBytes()
		}
	}
	return byteCount
}

// runAlone is clustertest.RunInVirtualTime without t.Parallel, since the heap profile covers the whole process.
func runAlone(t *testing.T, test func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t)
	})
}

// listShardRows returns rowCount rows from firstIndex on, in each of shardCount shards.
func listShardRows(shardCount, firstIndex, rowCount int) (rows []string) {
	for index := range shardCount * rowCount {
		rows = append(rows, fmt.Sprintf("t:%02d/%d", index%shardCount, firstIndex+index/shardCount))
	}
	return rows
}

func TestCommitCachesShareTheMemoryOfStore(t *testing.T) {
	runAlone(t, func(t *testing.T) {
		// A commit of fewer than 256 cells in a shard enters the hash table at once.
		const shardCount, rowCount, budgetBytes = 16, 250, 128 << 20
		f := startFixture(t, clustertest.Options{StoreBudgetBytes: budgetBytes})
		f.splitAt(listShardRows(shardCount, 0, 1)...)
		old, err := f.client.Begin(f.ctx)
		require.NoError(t, err)
		for index := range 70 {
			f.setCells("x", listShardRows(shardCount, index*rowCount, rowCount)...)
		}
		time.Sleep(200 * time.Millisecond)
		require.LessOrEqual(t, measureCellTableBytes("commitCache"), int64(budgetBytes/32))

		for _, row := range listShardRows(shardCount, 1, 1) {
			old.Set(parseKey(row), []byte("y"))
		}
		_, err = old.Commit(f.ctx)
		require.ErrorIs(t, err, client.ErrConflict, "the engine has the evicted commits")
	})
}

func TestLockTablesShrinkAfterTheirLocksAreReleased(t *testing.T) {
	runAlone(t, func(t *testing.T) {
		const shardCount, rowCount = 8, 250
		f := startFixture(t, clustertest.Options{})
		f.splitAt(listShardRows(shardCount, 0, 1)...)
		for shardIndex := range shardCount {
			transaction := f.beginRaw("t:primary")
			for requestIndex := range 70 {
				var writes []rowWrite
				for index := range rowCount {
					writes = append(writes, newSet(fmt.Sprintf("t:%02d/1%06d", shardIndex, requestIndex*rowCount+index), "x"))
				}
				require.NoError(t, transaction.tryPrewrite(writes...))
			}
			rollback := &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{StartTimestamp: transaction.startTimestamp}}}
			require.NoError(t, f.router.CallSpan(f.ctx, nil, rowcodec.MaxRow, rollback, nil))
		}
		time.Sleep(10 * time.Second)
		require.Less(t, measureCellTableBytes(""), int64(1<<20))
	})
}
