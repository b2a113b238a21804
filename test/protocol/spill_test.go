package protocol_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
)

const spillTestBacklog = 40

// waitForSpill waits until each of shardCount shards has at most the limit in memory.
func (f *fixture) waitForSpill(shardCount int) {
	f.t.Helper()
	f.waitForAllStable()
	f.waitUntil("the excess notifications are spilled", func() bool {
		progress := f.getObserverProgress()
		return progress.IsSpilled && progress.Backlog <= shardCount*spillTestBacklog
	})
}

// changeNumberedRows commits one mutation in each of rowCount rows.
func (f *fixture) changeNumberedRows(prefix string, rowCount int, mutate func(*client.Transaction, client.Key)) {
	f.t.Helper()
	transaction, err := f.client.Begin(f.ctx)
	require.NoError(f.t, err)
	for index := range rowCount {
		mutate(transaction, parseKey(fmt.Sprintf("%s%05d", prefix, index)))
	}
	_, err = transaction.Commit(f.ctx)
	require.NoError(f.t, err)
}

// After a collection, a deletion or a Notify has left no version that a rescan could find.
func TestObserverWithoutWorkerRefusesNoWriteAndCatchesUp(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 3, MaxBacklog: spillTestBacklog})
		f.subscribe()
		firstCommit := f.setNumberedRows("t:a", spillTestBacklog)
		f.changeNumberedRows("t:m", spillTestBacklog, (*client.Transaction).Delete)
		f.changeNumberedRows("t:x", spillTestBacklog, (*client.Transaction).Notify)
		f.waitForSpill(1)
		f.splitAt("t:m")
		f.changeNumberedRows("t:a", spillTestBacklog, (*client.Transaction).Delete)
		f.changeNumberedRows("t:x", spillTestBacklog, (*client.Transaction).Notify)
		f.waitForSpill(2)
		f.mergeAt("t:a", "t:m")
		for _, disturb := range []func(){f.collectGarbage, func() { f.rotateLeader("t:m") }, f.restartStores} {
			disturb()
			f.waitForSpill(1)
			require.Less(t, f.getObserverProgress().Processed, firstCommit)
		}

		f.startWorker(f.client, newRunCounter())
		f.waitForObserver(newRunCounter())
		f.requireRunCounts(3*spillTestBacklog, 1)
		require.False(t, f.getObserverProgress().IsSpilled)
		require.Empty(t, collectResults(t, f.client.ScanNotifications(f.ctx, client.Range{Table: "t"})))
	})
}

func TestUnregisterDiscardsSpilledNotifications(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{MaxBacklog: spillTestBacklog})
		f.subscribe()
		f.setNumberedRows("t:a", 2*spillTestBacklog)
		f.waitForSpill(1)
		require.NoError(t, observer.Unregister(f.ctx, f.client, newRunCounter()))
		f.startWorker(f.client, newRunCounter())
		f.setCells("x", "t:b")
		f.waitForObserver(newRunCounter())
		f.requireRunCounts(1, 1)
	})
}
