package protocol_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// shortRetention is long enough for a transaction on a busy machine.
const shortRetention = 2 * time.Second

func (f *fixture) getSafePoint() client.Timestamp {
	f.t.Helper()
	status, err := admin.New(f.client).GetStatus(f.ctx)
	require.NoError(f.t, err)
	return status.SafePoint
}

// isFenced reports whether the shard of row refuses a prewrite at startTimestamp.
func (f *fixture) isFenced(row string, startTimestamp uint64) bool {
	probe := &rawTransaction{fixture: f, primaryRow: "probe:", startTimestamp: startTimestamp}
	err := probe.tryPrewrite(newAdd(row, 1))
	probe.resolveRows(row)
	failure, _ := errors.AsType[*pb.Failure](err)
	return failure.GetCode() == pb.Failure_TOO_OLD
}

// If the primary's outcome were collected while a secondary in another shard is
// locked, that secondary could never be rolled forward.
func TestLockedSecondaryHoldsBackGarbageCollection(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{Retention: shortRetention})
		f.splitAt("t:l")
		earlier := f.allocateTimestamp()
		x := f.beginRaw("t:a")
		x.prewriteEach(newSet("t:a", "x"))
		require.NoError(t, x.tryPrewrite(newSet("t:m", "x"), newSet("t:n", "x")))
		x.commitPrimary()
		f.waitUntil("the primary's shard is fenced", func() bool { return f.isFenced("t:b", earlier) })
		// The release of a part of the lock record is not enough.
		x.resolveRows("t:m")
		// An unhindered collector runs eight rounds in one retention period.
		fenced := client.Timestamp(f.allocateTimestamp()).Time()
		f.waitUntil("two retention periods have passed", func() bool {
			require.LessOrEqual(t, uint64(f.getSafePoint()), x.startTimestamp)
			x.requireOutcome(pb.DecideRequest_CHECK, pb.DecideResponse_COMMITTED)
			return client.Timestamp(f.allocateTimestamp()).Time().Sub(fenced) > 2*shortRetention
		})

		f.enableResolvers()
		f.waitUntil("the outcome is collected", func() bool { return x.sendAction(pb.DecideRequest_CHECK) == pb.DecideResponse_UNKNOWN })
		require.Equal(t, "xxx", f.getValue("t:a")+f.getValue("t:m")+f.getValue("t:n"))
	})
}

// Once its rollback record is collected, only the fence refuses a late prewrite.
func TestFenceRefusesPrewriteWhoseRollbackIsCollected(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		x := f.beginRaw("t:m")
		x.requireOutcome(pb.DecideRequest_ROLL_BACK, pb.DecideResponse_ROLLED_BACK)
		f.advanceSafePoint(f.allocateTimestamp())
		f.waitUntil("the outcome is collected", func() bool { return x.sendAction(pb.DecideRequest_CHECK) == pb.DecideResponse_UNKNOWN })
		changeLeader()
		requireFailure(t, pb.Failure_TOO_OLD, x.tryPrewrite(newSet("t:m", "late")))
		x.requireOutcome(pb.DecideRequest_COMMIT, pb.DecideResponse_UNKNOWN)
		require.Empty(t, f.getValue("t:m"))
	})
}

// A reader that garbage collection has passed would see collected cells as absent.
func TestReadBelowSafePointFails(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		f.setCells("old", "t:m")
		snapshot := f.openSnapshot(f.allocateTimestamp())
		f.setCells("new", "t:m")
		f.collectGarbage()
		changeLeader()
		_, getError := snapshot.Get(f.ctx, parseKey("t:m"))
		_, sumError := snapshot.Sum(f.ctx, parseKey("t:m"))
		_, scanError := countResults(snapshot.Scan(f.ctx, client.Range{Table: "t", Start: "m"}))
		for _, err := range []error{getError, sumError, scanError} {
			require.ErrorIs(t, err, client.ErrSnapshotTooOld)
		}
		require.Equal(t, "new", f.getValue("t:m"))
	})
}

// A rollup above the safe point covers deltas that an older snapshot still sums.
func TestSumAtSafePointSurvivesNewerRollup(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.addToCounter("t:m", 100)
		f.addToCounter("t:m", 200)
		safePoint := f.addToCounter("t:m", 300)
		// A shard collects once the safe point passes the writes that it had when it
		// planned to. The sweep of this lock shows that it has planned, and will not
		// wait for the later writes.
		orphan := f.beginRaw("t:a")
		orphan.prewriteEach(newSet("t:b", "x"))
		f.enableResolvers()
		f.waitUntil("the leader sweeps", func() bool { return f.checkCount.Load() > 0 })
		orphan.resolveRows("t:b")
		between := f.addToCounter("t:m", 400)
		total := 1000 + f.forceRollup("t:m")
		f.advanceSafePoint(safePoint)
		f.waitUntil("garbage is collected", func() bool { return f.getEventCount("collected_keys") > 0 })
		require.EqualValues(t, 600, f.getSumAt("t:m", safePoint))
		require.EqualValues(t, 1000, f.getSumAt("t:m", between))
		require.Equal(t, total, f.getSum("t:m"))
	})
}

func TestPinHoldsSnapshotUntilItEnds(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"release", "lapse"} {
		t.Run(ending, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{Retention: shortRetention})
				var isCutOff atomic.Bool
				c := f.cluster.NewClient(grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, response any,
					connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
				) error {
					if method == pb.Coordinator_PinSnapshot_FullMethodName && isCutOff.Load() {
						return status.Error(codes.Unavailable, "injected outage")
					}
					return invoke(ctx, method, request, response, connection, options...)
				}))
				f.setCells("older", "t:m")
				f.setCells("pinned", "t:m")
				snapshot, err := c.NewSnapshot(f.ctx)
				require.NoError(t, err)
				release, err := snapshot.Pin(f.ctx)
				require.NoError(t, err)
				defer release()
				isCutOff.Store(ending == "lapse")
				f.setCells("new", "t:m")

				f.waitUntil("the safe point reaches the pin", func() bool { return f.getSafePoint() >= snapshot.Timestamp() })
				if ending == "release" {
					require.Equal(t, snapshot.Timestamp(), f.getSafePoint())
					require.Equal(t, "pinned", f.getValueAt("t:m", uint64(snapshot.Timestamp())))
					release()
				}
				f.waitUntil("the snapshot is refused", func() bool {
					cell, err := snapshot.Get(f.ctx, parseKey("t:m"))
					if errors.Is(err, client.ErrSnapshotTooOld) {
						return true
					}
					require.NoError(t, err)
					require.Equal(t, "pinned", string(cell.Value))
					return false
				})
				_, err = f.openSnapshot(uint64(snapshot.Timestamp())).Pin(f.ctx)
				require.ErrorIs(t, err, client.ErrSnapshotTooOld)
			})
		})
	}
}

// getChecksum hashes every engine key of the shard of row, on its first replica.
func (f *fixture) getChecksum(row string) string {
	f.t.Helper()
	command := &pb.ChecksumCommand{ChecksumId: f.allocateTimestamp()}
	shard := f.callRow(row, &pb.Request{Body: &pb.Request_StartChecksum{StartChecksum: command}}).Shard
	response, err := f.router.CallStore(f.ctx, shard.Membership.Members[0].NodeId, &pb.Request{Body: &pb.Request_AwaitChecksum{AwaitChecksum: command}})
	require.NoError(f.t, err)
	return string(response.Checksum)
}

func (f *fixture) getTotalSize() (byteCount int64) {
	f.t.Helper()
	status, err := admin.New(f.client).GetStatus(f.ctx)
	require.NoError(f.t, err)
	for _, shard := range status.Shards {
		byteCount += shard.SizeBytes
	}
	return byteCount
}

// Versions, deltas, rollups, outcomes and notifications must all be collected: the
// usage returns to one bound after every burst, and no engine key outlives its data.
func TestStorageStaysFlatUnderRewrites(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const rowCount, valueLength, burstCount, rewriteCount = 20, 1000, 3, 50
		f := startFixture(t, clustertest.Options{Retention: shortRetention})
		f.enableResolvers()
		f.splitAt("z:")
		idle := newRunCounter()
		idle.Weak, idle.Observe = true, func(context.Context, client.ReadWriter, []string) error { return nil }
		f.startWorker(f.client, idle)
		updateRows := func(update func(client.ReadWriter, client.Key)) {
			_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
				for index := range rowCount {
					update(transaction, parseKey(fmt.Sprintf("t:%d", index)))
				}
				return nil
			})
			require.NoError(t, err)
		}
		for burst := range burstCount {
			for range rewriteCount {
				updateRows(func(transaction client.ReadWriter, key client.Key) {
					transaction.Set(key, []byte(strings.Repeat("x", valueLength)))
					transaction.Add(key, 1)
				})
			}
			written := client.Timestamp(f.allocateTimestamp())
			f.waitUntil("the usage is within twice the live data", func() bool {
				size := f.getTotalSize()
				return f.getSafePoint() > written && size >= rowCount*valueLength && size <= 2*rowCount*valueLength
			})
			require.EqualValues(t, (burst+1)*rewriteCount, f.getSum("t:0"))
		}
		updateRows(func(transaction client.ReadWriter, key client.Key) {
			transaction.Delete(key)
			transaction.Add(key, -burstCount*rewriteCount)
		})
		f.waitUntil("the shard has no engine key", func() bool { return f.getChecksum("t:0") == f.getChecksum("z:") })
		f.waitUntil("the usage is zero", func() bool { return f.getTotalSize() == 0 })
	})
}

// A round of garbage collection reaches the shards at different times. A merge that
// kept the left shard's lower fence and safe point would expose the right one's rows.
func TestMergeKeepsHigherFenceAndSafePoint(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l")
		x := f.beginRaw("t:m")
		safePoint := f.allocateTimestamp()
		f.callRow("t:m", &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: safePoint, SafePoint: safePoint}}})
		f.mergeAt("t:a", "t:l")
		requireFailure(t, pb.Failure_TOO_OLD, x.tryPrewrite(newSet("t:m", "late")))
		_, err := f.openSnapshot(x.startTimestamp).Get(f.ctx, parseKey("t:m"))
		require.ErrorIs(t, err, client.ErrSnapshotTooOld)
	})
}
