package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
)

// Failure: the timeouts of an election and of a timestamp do not follow the delay between coordinators.
func TestOracleServesWhileItsOnlyQuorumIsDelayed(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{1400 * time.Millisecond, 2200 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				network := new(memnet.Network)
				f := startFixture(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 3, Network: network})
				f.waitForCoordinatorRecovery()
				leader := f.findLeader(coordinatorGroupID, f.CoordinatorNodes)
				followers := excludeNode(f.CoordinatorNodes, leader)
				// Only the replica with the longest log campaigns, since each split vote adds a random delay.
				f.addFilter(func(m message) bool {
					return m.isInGroup(coordinatorGroupID) && m.from != leader.Name && m.raft.GetType() == int32(raftpb.MsgPreVote)
				})
				followers[0].Stop()
				delayLinks(t, network, []*clustertest.Node{leader}, followers[1:], roundTrip)
				reconnect := f.isolateReplica(coordinatorGroupID, leader.Name)
				time.Sleep(electionDuration)
				reconnect()

				_, err := f.client.AllocateTimestamp(f.newDeadline(time.Minute))
				require.NoError(t, err)
				for index := range 3 {
					values := []client.RowValue{{Row: fmt.Sprintf("row-%d", index), Value: []byte("version-1")}}
					f.client.SetIfNewer(f.newDeadline(20*time.Second), client.VersionedColumn{Table: "t", Column: "c"}, values, func(results []client.SetResult) { err = results[0].Err })
					require.NoError(t, err)
				}
			})
		})
	}
}
