package shipping

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

var shardRows = []string{fixture.LeftRow, fixture.RightRow}

// hideFilesFromRepairs makes each peer answer a repair as if it had the rows in other files. Only a
// transfer requests the index together with sections.
func hideFilesFromRepairs(f *fixture.Fixture) {
	f.AddFilter(func(m fixture.Message) bool {
		if request := m.FileRequest; request != nil && (!request.NeedsIndex || request.SectionCount == 0) {
			request.File.Id = bytes.Repeat([]byte{1}, len(request.File.Id))
		}
		return false
	})
}

// writeTwoShards splits the shard, and writes rows to both halves.
func (f *shippingFixture) writeTwoShards() {
	f.SplitShard(fixture.BoundaryRow)
	for _, row := range shardRows {
		f.TransferLeader(row, f.leader)
		f.overwriteRows(row, 8)
	}
}

// listFilesOfShard returns the run files of node that have a current value of a row with prefix.
func (f *shippingFixture) listFilesOfShard(node *clustertest.Node, prefix string) (paths []string) {
	for _, path := range fixture.ListFiles(f.T, node.Disk, fixture.RunDirectory, ".run") {
		content := fixture.ReadFile(f.T, node.Disk, path)
		for row, value := range f.values {
			if row[:len(row)-3] == prefix && bytes.Contains(content, []byte(value[200:216])) {
				paths = append(paths, path)
				break
			}
		}
	}
	require.NotEmpty(f.T, paths)
	return paths
}

func (f *shippingFixture) damageIndexes(node *clustertest.Node, paths []string) {
	for _, path := range paths {
		fixture.OverwriteFile(f.T, node.Disk, path, len(fixture.ReadFile(f.T, node.Disk, path))-10, []byte("damage"))
	}
}

func (f *shippingFixture) requireRowsOnRunningStores() {
	f.T.Helper()
	for _, node := range f.StoreNodes {
		require.False(f.T, node.HasExited(), node.Name)
	}
	for _, node := range f.StoreNodes {
		f.requireRowsOn(node)
	}
}

// Each damaged replica is one of two copies of its last commits, until the other damaged store has received a snapshot.
func TestDamagedStoresCatchUpInEachOthersShards(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		hideFilesFromRepairs(f.Fixture)
		f.writeTwoShards()
		var reconnects []func()
		for index, row := range shardRows {
			reconnects = append(reconnects, f.IsolateReplica(f.GetShard(row).Id, f.followers[1-index].Name))
			f.overwriteRows(row, 8)
		}
		fixture.StopNodes(f.followers)
		for index, row := range shardRows {
			reconnects[index]()
			f.damageIndexes(f.followers[index], f.listFilesOfShard(f.followers[index], row))
		}
		fixture.StartNodes(f.followers)
		time.Sleep(4 * settleDuration)
		f.requireRowsOnRunningStores()
		require.Zero(t, f.CountEvents("repaired_files"))
	})
}

func TestAllStoresStartWithDamageInDifferentShards(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		hideFilesFromRepairs(f.Fixture)
		f.writeTwoShards()
		thirdRow := fixture.RightRow + "z"
		f.SplitShard(thirdRow)
		f.overwriteRows(thirdRow, 8)
		fixture.StopNodes(f.StoreNodes)
		for index, row := range []string{fixture.LeftRow, fixture.RightRow, thirdRow} {
			f.damageIndexes(f.StoreNodes[index], f.listFilesOfShard(f.StoreNodes[index], row))
		}
		fixture.StartNodes(f.StoreNodes)
		time.Sleep(4 * settleDuration)
		f.requireRowsOnRunningStores()
		require.Zero(t, f.CountEvents("repaired_files"))
	})
}

// Each follower reads its damage when it applies a split, after its peers have collected those files.
func TestRunningStoresDiscardDifferentShardsConcurrently(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		f.writeTwoShards()
		for _, row := range slices.Repeat(shardRows, 2) {
			f.writeRows(row, 8)
		}
		time.Sleep(settleDuration)
		var resumeFunctions []func()
		for index, row := range shardRows {
			resumeFunctions = append(resumeFunctions, f.WithholdEntries(f.GetShard(row).Id, f.followers[index]))
			f.SplitShard(row + "004")
		}
		f.collectGarbage()
		for index, row := range shardRows {
			node := f.followers[index]
			for _, path := range f.listFilesOfShard(node, row) {
				content := fixture.ReadFile(t, node.Disk, path)
				for offset := 10; offset < len(content)-valueBytes/2; offset += valueBytes / 4 {
					fixture.OverwriteFile(t, node.Disk, path, offset, []byte("damage"))
				}
			}
		}
		// No check of copies ends before both have begun.
		checksStarted := make(chan struct{})
		f.AddFilter(func(m fixture.Message) bool {
			if m.Request.GetDescribe().GetListsReplicas() {
				<-checksStarted
			}
			return false
		})
		for _, resumeEntries := range resumeFunctions {
			resumeEntries()
		}
		time.Sleep(5 * time.Second)
		close(checksStarted)
		time.Sleep(2 * settleDuration)
		f.requireRowsOnRunningStores()
	})
}

func TestQuarantinedReplicaJoinsNoQuorumUntilItsFilesAreRepaired(t *testing.T) {
	for name, isMissing := range map[string]bool{"damaged_files": false, "missing_files": true} {
		t.Run(name, func(t *testing.T) {
			runShippingTest(t, func(t *testing.T, f *shippingFixture) {
				f.writeTwoShards()
				node := f.followers[0]
				nodeID := f.GetStoreID(node)
				fixture.StopNodes(f.followers)
				paths := f.listFilesOfShard(node, fixture.RightRow)
				f.damageIndexes(node, paths)
				for _, path := range paths {
					if isMissing {
						require.NoError(t, node.Disk.Remove(path))
					}
				}
				f.AddFilter(isCheckpointRequest)
				resumeFiles := f.AddFilter(isFileRequest)
				node.Start()
				time.Sleep(4 * settleDuration)

				// The other shard needs this store, and creates files there.
				require.False(t, node.HasExited())
				f.writeRows(fixture.LeftRow, 24)
				require.Error(t, f.ReadWithTimeout(fixture.RightRow, settleDuration))
				describe := &pb.Request_Describe{Describe: &pb.DescribeRequest{ListsReplicas: true}}
				response, err := f.CallStore(nodeID, &pb.Request{Body: describe})
				require.NoError(t, err)
				require.True(t, response.Description.IsPartialList)

				resumeFiles()
				time.Sleep(4 * settleDuration)
				require.NoError(t, f.ReadWithTimeout(fixture.RightRow, settleDuration))
				require.Equal(t, len(paths), f.countStoreEvents(node, "repaired_files"))
				node.Stop()
				fixture.StartNodes(f.followers)
				time.Sleep(settleDuration)
				f.requireRowsOnRunningStores()
			})
		})
	}
}

// The frozen replica quarantines its intact merge target, so the left shard has no quorum that could prove a copy.
func TestStoresStartWithDamageInBothShardsOfMerge(t *testing.T) {
	for name, dropsMessage := range map[string]func(*shippingFixture, fixture.Message, *atomic.Bool) bool{
		"only the leader has the commit": func(_ *shippingFixture, m fixture.Message, _ *atomic.Bool) bool {
			return m.HasMergeStep(pb.MergeCommand_COMMIT)
		},
		"only the leader has merged": func(f *shippingFixture, m fixture.Message, hasSentCommit *atomic.Bool) bool {
			if m.HasMergeStep(pb.MergeCommand_COMMIT) && m.InvolvesNode(f.followers[0].Name) {
				return hasSentCommit.Swap(true)
			}
			return m.HasMergeStep(pb.MergeCommand_COMMIT) || (hasSentCommit.Load() && m.Raft != nil && m.From == f.leader.Name)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runShippingTest(t, func(t *testing.T, f *shippingFixture) {
				hideFilesFromRepairs(f.Fixture)
				f.writeTwoShards()
				var hasSentCommit atomic.Bool
				resumeMerge := f.AddFilter(func(m fixture.Message) bool { return dropsMessage(f, m, &hasSentCommit) })
				request := fixture.NewMerge(f.GetShard(fixture.RightRow))
				_, err := f.Router.CallRow(f.NewDeadline(time.Second), fixture.EncodeRow(fixture.LeftRow), request)
				require.Equal(t, hasSentCommit.Load(), err == nil, err)
				fixture.StopNodes(f.StoreNodes)
				resumeMerge()
				for index, row := range shardRows {
					f.damageIndexes(f.followers[index], f.listFilesOfShard(f.followers[index], row))
				}
				fixture.StartNodes(f.StoreNodes)
				time.Sleep(12 * settleDuration)
				require.False(t, slices.ContainsFunc(f.StoreNodes, (*clustertest.Node).HasExited))
				f.writeRows(fixture.LeftRow, 2)
				f.requireRowsOnRunningStores()
			})
		})
	}
}
