package replication

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/test/knownbug"
)

// Failure: the delayed coordinator keeps the oracle, and each of a write's timestamps waits
// for the batch in flight and then for two round trips.
func TestConcurrentWritesPassDelayedLeadingCoordinator(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const (
			roundTrip           = 1300 * time.Millisecond
			gatewayWriteTimeout = 10 * time.Second
			writerCount         = 4
			writeCount          = 6
		)
		network := new(memnet.Network)
		f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 3, Network: network})
		gateway := f.NewClient()
		writeRow := func(row string) (err error) {
			ctx, cancel := context.WithTimeout(t.Context(), gatewayWriteTimeout)
			defer cancel()
			values := []client.RowValue{{Row: row, Value: []byte("version-1")}}
			gateway.SetIfNewer(ctx, client.VersionedColumn{Table: "t", Column: "c"}, values, func(results []client.SetResult) { err = results[0].Err })
			return err
		}
		require.NoError(t, writeRow("first"))

		leader := f.findLeader(coordinatorGroupID, f.CoordinatorNodes)
		peerHosts := []string{"client", "store-1", "store-2", "store-3"}
		for _, node := range f.CoordinatorNodes {
			if node != leader {
				peerHosts = append(peerHosts, node.Name)
			}
		}
		network.AddDelay([]string{leader.Name}, peerHosts, roundTrip/2)
		network.AddDelay(peerHosts, []string{leader.Name}, roundTrip/2)
		// The last packets of the closed connections must arrive before the virtual time ends.
		t.Cleanup(func() { time.Sleep(2 * roundTrip) })
		time.Sleep(20 * time.Second)

		writeErrors := make([]error, writerCount*writeCount)
		var writers sync.WaitGroup
		for writerIndex := range writerCount {
			writers.Go(func() {
				for index := writerIndex; index < len(writeErrors); index += writerCount {
					writeErrors[index] = writeRow(fmt.Sprintf("row-%d", index))
					time.Sleep(200 * time.Millisecond)
				}
			})
			time.Sleep(700 * time.Millisecond)
		}
		writers.Wait()
		knownbug.ExpectFailure(t, "slow-leading-coordinator-fails-concurrent-ingest", func(t require.TestingT) {
			require.NoError(t, errors.Join(writeErrors...))
		})
	})
}
