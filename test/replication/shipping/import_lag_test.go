package shipping

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// withholdFiles lets node neither stage nor fetch any file.
func withholdFiles(f *fixture.Fixture, node *clustertest.Node) (resumeFiles func()) {
	return f.AddFilter(func(m fixture.Message) bool {
		return m.To == node.Name && m.Request.GetStageImport() != nil || m.From == node.Name && m.FileRequest != nil
	})
}

// importWithoutNode commits imports whose entries node has and cannot apply, and whose files its peers have merged.
func (f *importFixture) importWithoutNode(node *clustertest.Node) (resumeFiles func()) {
	resumeFiles = withholdFiles(f.Fixture, node)
	require.NoError(f.T, f.importBatches(mergedBatchCount))
	time.Sleep(5 * time.Second)
	return resumeFiles
}

func TestReplicaWithoutImportedFilesCompletesQuorumAfterSplit(t *testing.T) {
	for _, isSplitPending := range []bool{false, true} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("isSplitPending=%t,isRestarted=%t", isSplitPending, isRestarted), func(t *testing.T) {
				runImportTest(t, func(t *testing.T, f *importFixture) {
					resumeFiles := f.importWithoutNode(f.StoreNodes[2])
					resumeRightShard := f.AddFilter(func(m fixture.Message) bool {
						return isSplitPending && m.Raft != nil && !m.IsInGroup(fixture.FirstShardID) && !m.IsInGroup(fixture.CoordinatorGroupID)
					})
					require.NoError(t, f.CallRow("row10", fixture.NewSplit("row10")))
					time.Sleep(2 * time.Second)
					f.StoreNodes[0].Kill()
					if isRestarted {
						fixture.StopNodes(f.StoreNodes[1:])
						fixture.StartNodes(f.StoreNodes[1:])
					}
					resumeRightShard()
					resumeFiles()
					f.finishAndReadRows()
				})
			})
		}
	}
}

func TestReplicaWithoutImportedFilesCompletesQuorumAfterMoves(t *testing.T) {
	for _, moveCount := range []int{1, 2} {
		t.Run(fmt.Sprint("moveCount=", moveCount), func(t *testing.T) {
			runImportTest(t, func(t *testing.T, f *importFixture) {
				resumeFiles := f.importWithoutNode(f.StoreNodes[2])
				peers := []*clustertest.Node{f.StoreNodes[1], f.StoreNodes[0]}
				for index := range moveCount {
					added := f.AddStore()
					f.MoveReplica(fixture.LeftRow, peers[index], added)
					peers[index] = added
				}
				time.Sleep(5 * time.Second)
				peers[1].Kill()
				time.Sleep(5 * time.Second)
				resumeFiles()
				f.finishAndReadRows()
			})
		})
	}
}

// Failure: the follower without the files acknowledges the end of the import, whose rows only the leader has.
func TestImportDoesNotFinishWhileOnlyLeaderHasItsFiles(t *testing.T) {
	runImportTest(t, func(t *testing.T, f *importFixture) {
		resumeFiles := withholdFiles(f.Fixture, f.StoreNodes[2])
		require.NoError(t, f.importBatches(1))
		f.StoreNodes[1].Kill()
		require.Error(t, f.admin.FinishRestore(f.NewDeadline(settleDuration), importID, nil))
		resumeFiles()
		f.finishAndReadRows()
	})
}

// The quorum that has the entry and the one that has the files share only the leader, which is lost.
func TestImportSurvivesLeaderIfOneFollowerHasEntryAndOtherHasFiles(t *testing.T) {
	runImportTest(t, func(t *testing.T, f *importFixture) {
		resumeEntries, resumeFiles := f.WithholdEntries(fixture.FirstShardID, f.StoreNodes[1]), withholdFiles(f.Fixture, f.StoreNodes[2])
		require.NoError(t, f.importBatches(1))
		f.StoreNodes[0].Kill()
		f.CyclePower(rand.New(rand.NewPCG(1, 0)), f.StoreNodes[1:]...)
		resumeEntries()
		resumeFiles()
		f.finishAndReadRows()
	})
}

// Failure: the learner has the import's entry, and so replaces a voter that has its files too. Only the leader keeps them.
func TestLearnerWithoutImportedFilesReplacesNoVoter(t *testing.T) {
	for _, isFinished := range []bool{false, true} {
		t.Run(fmt.Sprint("isFinished=", isFinished), func(t *testing.T) {
			runImportTest(t, func(t *testing.T, f *importFixture) {
				leader, replaced, stopped, learner := f.StoreNodes[0], f.StoreNodes[1], f.StoreNodes[2], f.AddStore()
				move := fixture.NewMove(fixture.FirstShardID, f.GetStoreID(replaced), f.GetStoreID(learner))
				startMove := func() (stopMove func()) {
					return f.StartTask(func(ctx context.Context) { _, _ = f.Router.CallRow(ctx, fixture.EncodeRow(fixture.LeftRow), move) })
				}
				resumeEntries, stopMove := f.WithholdEntries(fixture.FirstShardID, learner), startMove()
				f.WaitUntil("the learner is added", func() bool { return len(f.GetLocalShard(leader, fixture.LeftRow).Membership.Members) == 4 })
				stopMove()
				resumeEntries()
				f.WaitUntil("the learner has a replica", func() bool { return f.GetLocalShard(learner, fixture.LeftRow) != nil })
				stopped.Stop()
				resumeFiles := withholdFiles(f.Fixture, learner)
				require.NoError(t, f.importBatches(1))
				if isFinished {
					require.NoError(t, f.admin.FinishRestore(f.Ctx, importID, nil))
				}
				stopMove = startMove()
				time.Sleep(settleDuration)
				stopMove()

				leader.Kill()
				stopped.Start()
				resumeFiles()
				f.finishAndReadRows()
				f.MoveReplica(fixture.LeftRow, replaced, learner)
			})
		})
	}
}
