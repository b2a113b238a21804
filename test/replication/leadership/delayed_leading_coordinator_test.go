package leadership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/test/replication/fixture"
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
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 3, Network: network})
		gateway := f.NewClient()
		writeRow := func(row string) (err error) {
			ctx, cancel := context.WithTimeout(t.Context(), gatewayWriteTimeout)
			defer cancel()
			values := []client.RowValue{{Row: row, Value: []byte("version-1")}}
			gateway.SetIfNewer(ctx, client.VersionedColumn{Table: "t", Column: "c"}, values, func(results []client.SetResult) { err = results[0].Err })
			return err
		}
		require.NoError(t, writeRow("first"))

		leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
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
		require.NoError(t, errors.Join(writeErrors...))
	})
}

// delayLinks adds roundTrip to each link between one of nodes and one of peers.
func delayLinks(t *testing.T, network *memnet.Network, nodes, peers []*clustertest.Node, roundTrip time.Duration) {
	for _, node := range nodes {
		for _, peer := range peers {
			network.AddDelay([]string{node.Name}, []string{peer.Name}, roundTrip/2)
			network.AddDelay([]string{peer.Name}, []string{node.Name}, roundTrip/2)
		}
	}
	// The last packets of the closed connections must arrive before the virtual time ends.
	t.Cleanup(func() { time.Sleep(2 * roundTrip) })
}

// Failure: the leader stays, also because a transfer ends before its appends are acknowledged.
func TestDelayedCoordinatorHandsOverUnderLoad(t *testing.T) {
	for _, coordinatorCount := range []int{3, 5} {
		for _, roundTrip := range []time.Duration{250 * time.Millisecond, 600 * time.Millisecond, 1200 * time.Millisecond, 1400 * time.Millisecond} {
			t.Run(fmt.Sprintf("%d coordinators at %s", coordinatorCount, roundTrip), func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					network := new(memnet.Network)
					f := fixture.Start(t, clustertest.Options{CoordinatorCount: coordinatorCount, StoreCount: 1, Network: network})
					leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
					followers := slices.DeleteFunc(slices.Clone(f.CoordinatorNodes), func(node *clustertest.Node) bool { return node == leader })
					delayLinks(t, network, []*clustertest.Node{leader}, followers, roundTrip)
					var previous client.Timestamp
					for startTime := time.Now(); time.Since(startTime) < 40*time.Second; time.Sleep(200 * time.Millisecond) {
						requestTime := time.Now()
						timestamp, err := f.Client.AllocateTimestamp(f.Ctx)
						require.NoError(t, err)
						require.Greater(t, timestamp, previous)
						if previous = timestamp; requestTime.Sub(startTime) > 30*time.Second {
							require.Less(t, time.Since(requestTime), roundTrip/2)
						}
					}
				})
			})
		}
	}
}

// Failure: the leadership moves on and on, although no coordinator is a better leader.
func TestCoordinatorKeepsLeadingIfNoPeerIsFaster(t *testing.T) {
	for _, isOneFollowerDown := range []bool{false, true} {
		t.Run(fmt.Sprintf("one follower is down: %t", isOneFollowerDown), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				const roundTrip = 600 * time.Millisecond
				network := new(memnet.Network)
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1, Network: network})
				leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
				followers := slices.DeleteFunc(slices.Clone(f.CoordinatorNodes), func(node *clustertest.Node) bool { return node == leader })
				delayLinks(t, network, []*clustertest.Node{leader}, followers, roundTrip)
				if isOneFollowerDown {
					followers[1].Stop()
				} else {
					delayLinks(t, network, followers[:1], followers[1:], roundTrip)
				}
				for range 30 {
					time.Sleep(time.Second)
					status, err := admin.New(f.Client).GetStatus(f.Ctx)
					require.NoError(t, err)
					index := slices.IndexFunc(status.Coordinators, func(coordinator admin.CoordinatorStatus) bool { return coordinator.State == "leader" })
					require.Equal(t, leader.Address, status.Coordinators[index].Address)
				}
			})
		})
	}
}

// Failure: an attempt allows for one round trip to the leader, but a timestamp takes up to three.
func TestConcurrentTimestampsPassDelayedLeaderWithoutSuccessor(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const roundTrip = 1200 * time.Millisecond
		network := new(memnet.Network)
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1, Network: network})
		leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
		followers := slices.DeleteFunc(slices.Clone(f.CoordinatorNodes), func(node *clustertest.Node) bool { return node == leader })
		followers[0].Stop()
		delayLinks(t, network, []*clustertest.Node{leader}, []*clustertest.Node{followers[1], {Name: "client"}}, roundTrip)
		startTime := time.Now()
		var callers sync.WaitGroup
		const callerCount = 4
		for range callerCount {
			caller := f.NewClient()
			callers.Go(func() {
				for time.Since(startTime) < time.Minute {
					requestTime := time.Now()
					_, err := caller.AllocateTimestamp(f.Ctx)
					if !assert.NoError(t, err) {
						return
					}
					if requestTime.Sub(startTime) > 30*time.Second {
						assert.Less(t, time.Since(requestTime), 4*roundTrip)
						assert.Greater(t, caller.GetTimeoutExtension(), 6*roundTrip)
					}
					time.Sleep(100 * time.Millisecond)
				}
			})
			time.Sleep(700 * time.Millisecond)
		}
		callers.Wait()
	})
}
