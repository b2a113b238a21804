package leadership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the timeouts of an election and of a timestamp do not follow the delay between coordinators.
func TestOracleServesWhileItsOnlyQuorumIsDelayed(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{1400 * time.Millisecond, 2200 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				network := new(memnet.Network)
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 3, Network: network})
				f.WaitForCoordinatorRecovery()
				leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
				followers := fixture.ExcludeNode(f.CoordinatorNodes, leader)
				// Only the replica with the longest log campaigns, since each split vote adds a random delay.
				f.AddFilter(func(m fixture.Message) bool {
					return m.IsInGroup(fixture.CoordinatorGroupID) && m.From != leader.Name && m.Raft.GetType() == int32(raftpb.MsgPreVote)
				})
				followers[0].Stop()
				delayLinks(t, network, []*clustertest.Node{leader}, followers[1:], roundTrip)
				reconnect := f.IsolateReplica(fixture.CoordinatorGroupID, leader.Name)
				time.Sleep(fixture.ElectionDuration)
				reconnect()

				_, err := f.Client.AllocateTimestamp(f.NewDeadline(time.Minute))
				require.NoError(t, err)
				for index := range 3 {
					values := []client.RowValue{{Row: fmt.Sprintf("row-%d", index), Value: []byte("version-1")}}
					f.Client.SetIfNewer(f.NewDeadline(20*time.Second), client.VersionedColumn{Table: "t", Column: "c"}, values, func(results []client.SetResult) { err = results[0].Err })
					require.NoError(t, err)
				}
			})
		})
	}
}
