package leadership

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: votes split and elected leaders step down, so no timestamp arrives within 50 s of the delay.
func TestOracleServesOverDelayedQuorumWithTwoCandidates(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := new(memnet.Network)
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1, Network: network})
		f.CoordinatorNodes[2].Stop()
		delayLinks(t, network, f.CoordinatorNodes[:1], f.CoordinatorNodes[1:2], 2200*time.Millisecond)
		time.Sleep(20 * time.Second)

		_, err := f.Client.AllocateTimestamp(f.NewDeadline(30 * time.Second))
		require.NoError(t, err)
	})
}

// Failure: the spacing of campaigns is below the link's delay, so the pre-votes cross and both succeed.
func TestFailoverOverDelayedQuorumSplitsNoVote(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := new(memnet.Network)
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 1, Network: network})
		f.WaitForCoordinatorRecovery()
		leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
		followers := fixture.ExcludeNode(f.CoordinatorNodes, leader)
		var candidateByTerm, splitTerms sync.Map
		f.AddFilter(func(m fixture.Message) bool {
			if m.IsInGroup(fixture.CoordinatorGroupID) && m.HasType(raftpb.MsgVote) {
				if candidate, _ := candidateByTerm.LoadOrStore(m.Raft.Term, m.From); candidate != m.From {
					splitTerms.Store(m.Raft.Term, true)
				}
			}
			return false
		})
		delayLinks(t, network, followers[:1], followers[1:], 2200*time.Millisecond)
		leader.Kill()

		_, err := f.Client.AllocateTimestamp(f.NewDeadline(50 * time.Second))
		for term := range splitTerms.Range {
			require.Fail(t, "split vote", "term %d has two candidates", term)
		}
		require.NoError(t, err)
	})
}

// Failure: candidates split the votes or time out, and each leader steps down before its heartbeats are
// answered. The links to the store are delayed too, so no tunnel avoids the delay.
func TestCoordinatorsElectLeaderPromptlyWhileEveryPathIsDelayed(t *testing.T) {
	t.Parallel()
	for _, coordinatorCount := range []int{3, 6} {
		t.Run(fmt.Sprint("coordinatorCount=", coordinatorCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				network := new(memnet.Network)
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: coordinatorCount, StoreCount: 1, Network: network})
				f.WaitForCoordinatorRecovery()
				leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
				followers := fixture.ExcludeNode(f.CoordinatorNodes, leader)
				quorum := followers[:coordinatorCount/2+1]
				fixture.StopNodes(followers[len(quorum):])
				delayLinks(t, network, quorum[:len(quorum)/2], slices.Concat(quorum[len(quorum)/2:], f.StoreNodes), 2200*time.Millisecond)
				leader.Kill()
				_, err := f.Client.AllocateTimestamp(f.NewDeadline(40 * time.Second))
				require.NoError(t, err)
				voteCount := f.CountMessages(func(m fixture.Message) bool {
					return m.IsInGroup(fixture.CoordinatorGroupID) && m.HasType(raftpb.MsgVote)
				})
				// The leader is quiescent between the requests.
				for range 3 {
					time.Sleep(10 * time.Second)
					_, err := f.Client.AllocateTimestamp(f.NewDeadline(20 * time.Second))
					require.NoError(t, err)
				}
				require.Zero(t, voteCount.Load())
			})
		})
	}
}

// Each pair of nodes has the delay, so a tunnel or the choice of the leader avoids none.
func TestCommitsResumeAfterFailoverWhileAllCoordinatorLinksAreDelayed(t *testing.T) {
	t.Parallel()
	for _, coordinatorCount := range []int{3, 6} {
		t.Run(fmt.Sprint("coordinatorCount=", coordinatorCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				network := new(memnet.Network)
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: coordinatorCount, StoreCount: 1, Network: network})
				f.WaitForCoordinatorRecovery()
				leader := f.FindLeader(fixture.CoordinatorGroupID, f.CoordinatorNodes)
				followers := fixture.ExcludeNode(f.CoordinatorNodes, leader)
				for index := range followers {
					delayLinks(t, network, followers[index:index+1], slices.Concat(followers[index+1:], f.StoreNodes, []*clustertest.Node{{Name: "client"}}), 2200*time.Millisecond)
				}
				leader.Kill()
				_, err := f.Client.AllocateTimestamp(f.NewDeadline(150 * time.Second))
				require.NoError(t, err)
				measureCommit := func(version uint64) time.Duration {
					startTime := time.Now()
					rows, results := []client.RowValue{{Row: "a", Value: binary.BigEndian.AppendUint64(nil, version)}}, make(chan error, 1)
					f.Client.SetIfNewer(f.NewDeadline(time.Minute), client.VersionedColumn{Table: "t", Column: "c"}, rows, func(set []client.SetResult) { results <- set[0].Err })
					require.NoError(t, <-results)
					return time.Since(startTime)
				}
				// The first commit can include the rest of the failover.
				measureCommit(1)
				require.Less(t, measureCommit(2), 2*timing.IngestWriteTimeout, "the extended timeout of an ingest")
			})
		})
	}
}
