package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestCursorInUseOutlivesTheRetention(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Retention: 5 * time.Second})
	startWorker(t, cluster)
	gateway := startGateway(t, cluster, defaultIngestLimits)
	gateway.indexLines(append(sampleLines, formatLine("http://c.org/", 1, linkToTarget))...)
	first, err := gateway.ListInlinks(t.Context(), targetURL, api.ListOptions{Limit: 1})
	require.NoError(t, err)
	requireSecondPage := func() {
		second, err := gateway.ListInlinks(t.Context(), targetURL, api.ListOptions{Limit: 1, Cursor: first.NextCursor})
		require.NoError(t, err)
		require.Equal(t, "http://b.org/", second.Inlinks[0].Source)
	}
	// Without the pin, the safe point would pass the snapshot instead of stopping at it.
	waitUntil(t, func() bool {
		requireSecondPage()
		return gateway.getStatus().Cluster.SafePoint >= first.Token.Timestamp()
	})
	require.Equal(t, first.Token.Timestamp(), gateway.getStatus().Cluster.SafePoint)
	requireSecondPage()
}

// countedLease is in leaseCount from its first renewal until its release.
type countedLease struct {
	leaseCount       *atomic.Int64
	isTooOld, isHeld bool
}

func (l *countedLease) Renew(context.Context, time.Duration) error {
	if l.isTooOld {
		return client.ErrSnapshotTooOld
	}
	if !l.isHeld {
		l.isHeld = true
		l.leaseCount.Add(1)
	}
	return nil
}

func (l *countedLease) Release(context.Context) error {
	if l.isHeld {
		l.leaseCount.Add(-1)
	}
	return nil
}

func TestCursorPinOutlivesItsGateway(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Retention: 5 * time.Second, Network: new(memnet.Network)})
		gatewayContext, stopGateway := context.WithCancel(t.Context())
		reader, pins := cluster.NewClient(), newCursorPins(gatewayContext, cluster.NewClient())
		snapshot, err := reader.NewSnapshot(t.Context())
		require.NoError(t, err)
		const exportDuration = 2 * cursorPinTimeout
		for _, timeout := range []time.Duration{cursorPinTimeout, exportDuration} {
			pins.extendPin(snapshot.Timestamp(), timeout)
			time.Sleep(leaseRenewalInterval / 4)
		}
		stopGateway()
		time.Sleep(exportDuration - time.Second)
		require.NoError(t, reader.PinSnapshotWithTTL(t.Context(), snapshot.Timestamp()))
		time.Sleep(cursorPinTimeout)
		require.ErrorIs(t, reader.PinSnapshotWithTTL(t.Context(), snapshot.Timestamp()), client.ErrSnapshotTooOld)
	})
}

func TestCursorPinsAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pinCount atomic.Int64
		pins := newCursorPins(t.Context(), nil)
		pins.newLease = func(snapshot client.Timestamp) snapshotLease {
			return &countedLease{leaseCount: &pinCount, isTooOld: snapshot == 0}
		}
		requirePinsAfter := func(delay time.Duration, expected int64) {
			time.Sleep(delay)
			synctest.Wait()
			require.Equal(t, expected, pinCount.Load())
		}
		for snapshot := range client.Timestamp(2 * maxCursorPins) {
			pins.extendPin(snapshot, cursorPinTimeout)
			synctest.Wait()
		}
		requirePinsAfter(cursorPinTimeout/2, maxCursorPins)
		pins.extendPin(1, cursorPinTimeout)
		requirePinsAfter(cursorPinTimeout/2, 1)
		requirePinsAfter(cursorPinTimeout/2, 0)
	})
}

func TestPinsDoNotDependOnTheClockOffset(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Hour, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var pinCount atomic.Int64
			pins := newCursorPins(t.Context(), nil)
			pins.newLease = func(client.Timestamp) snapshotLease { return &countedLease{leaseCount: &pinCount} }
			pins.allocateTimestamp = func(context.Context) (client.Timestamp, error) {
				return client.Timestamp(time.Now().Add(offset).UnixMilli()) << pb.TimestampCounterBits, nil
			}
			snapshot, _ := pins.allocateTimestamp(t.Context())
			const stepCount, stepDuration = 10, cursorPinTimeout / 2
			for range stepCount {
				pins.extendJobPin(snapshot)
				time.Sleep(stepDuration)
				require.Positive(t, pinCount.Load(), "offset %s", offset)
			}
			pins.extendJobPin(snapshot)
			time.Sleep(stepCount*stepDuration - time.Second)
			require.Positive(t, pinCount.Load(), "offset %s", offset)
			time.Sleep(2 * time.Second)
			require.Zero(t, pinCount.Load(), "offset %s", offset)

			const exportDuration = 2 * maxJobPinTimeout
			for range exportDuration / stepDuration {
				pins.extendExportPin(snapshot)
				time.Sleep(stepDuration)
			}
			time.Sleep(exportDuration - 2*cursorPinTimeout)
			require.Positive(t, pinCount.Load(), "offset %s", offset)
			time.Sleep(exportDuration)
			require.Zero(t, pinCount.Load(), "offset %s", offset)
		})
	}
}
