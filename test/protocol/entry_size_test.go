package protocol_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

// startEntrySizeFixture fails the test if a store replicates an entry of over 3 MiB.
func startEntrySizeFixture(t *testing.T) *fixture {
	var oversizedEntryBytes atomic.Int64
	t.Cleanup(func() { require.Zero(t, oversizedEntryBytes.Load(), "bytes of an entry") })
	f := startFixture(t, clustertest.Options{StoreCount: 3, MaxBacklog: 100_000}, interceptMessages(func(message any) {
		batch, _ := message.(*pb.RaftBatch)
		for _, raftMessage := range batch.GetMessages() {
			for _, entry := range raftMessage.Entries {
				if len(entry.Data) > 3<<20 {
					oversizedEntryBytes.Store(int64(len(entry.Data)))
				}
			}
		}
	}))
	f.waitUntil("the shard has 3 replicas", func() bool { return len(f.findShard("t:a").Membership.Members) == 3 })
	return f
}

func TestNotificationsAreClearedInEntriesOfBoundedSize(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const rowCount, versionCount = 20, 20
		f := startEntrySizeFixture(t)
		f.subscribe()
		for range versionCount {
			f.setNumberedRows("t:"+strings.Repeat("a", 16_000), rowCount)
		}
		f.waitForAllStable()
		claim := f.claimRows(rowCount)
		defer claim.Finish()
		require.Equal(t, rowCount, len(claim.Rows), "some notifications were spilled")
		var results []workerclient.RowResult
		for _, row := range claim.Rows {
			results = append(results, workerclient.RowResult{Row: row.Row, ProcessedThrough: row.Timestamp})
		}
		require.NoError(t, claim.Report(f.ctx, results))
		f.rotateLeader("t:a")
		require.Zero(t, f.getObserverProgress().Backlog)
	})
}

func TestRollupsAreWrittenInEntriesOfBoundedSize(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const counterCount, deltaCount = 12, 40
		f := startEntrySizeFixture(t)
		keys := make([]client.Key, counterCount)
		for index := range keys {
			keys[index] = parseKey(fmt.Sprint("t:", index))
		}
		addDeltas := func(keys []client.Key, deltas ...int64) {
			_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
				for _, key := range keys {
					transaction.Add(key, deltas...)
				}
				return nil
			})
			require.NoError(t, err)
		}
		for key := range slices.Chunk(keys, 1) {
			addDeltas(key, slices.Repeat([]int64{math.MaxInt64 / 2}, 60_000)...)
		}
		for range deltaCount {
			addDeltas(keys, 1)
		}
		f.waitForAllStable()
		_, err := f.openSnapshot(f.allocateTimestamp()).BatchSum(f.ctx, keys)
		require.NoError(t, err)
		f.waitUntil("each counter is rolled up", func() bool { return f.getEventCount("rollups") >= counterCount })
	})
}

// The backlog limit counts rows, and such an observer's notifications do not spill.
func TestThrottlingObserverKeepsOldestAndNewestNotificationOfRowThatKeepsChanging(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{MaxBacklog: 8})
		require.NoError(t, observer.Register(f.ctx, f.client, newThrottlingCounter()))
		first, last := f.setCells("x", "t:a"), client.Timestamp(0)
		for range 50 {
			last = f.setCells("x", "t:a")
		}
		f.waitForAllStable()
		f.waitUntil("the notifications are coalesced", func() bool {
			return len(collectResults(t, f.client.ScanNotifications(f.ctx, client.Range{Table: "t"}))) <= 2+8
		})
		f.restartStores()
		require.Equal(t, first-1, f.getObserverProgress().Processed)
		require.Equal(t, []workerclient.NotifiedRow{{Row: "a", Timestamp: last}}, f.claimRows(1).Rows)
	})
}
