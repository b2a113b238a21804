package shipping

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// A batch of importRowCount values of importValueBytes is large enough for a file.
const importID, importRowCount, importValueBytes = "import", 20, 56 << 10

// mergedBatchCount batches make the leader merge their files.
const mergedBatchCount = compaction.MaxUnreadRunCount + 2

var importCounter = client.Key{Table: fixture.TableName, Row: "counter", Column: "n"}

// importFixture is a cluster that is importing. The first store leads its shard.
type importFixture struct {
	*fixture.Fixture
	admin      *admin.Client
	batchCount int
}

func runImportTest(t *testing.T, test func(*testing.T, *importFixture)) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := &importFixture{Fixture: fixture.Start(t, clustertest.Options{Retention: time.Second})}
		f.admin = admin.New(f.Client)
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		require.NoError(t, f.admin.BeginRestore(f.Ctx, admin.RestoreOptions{BackupID: importID, MetadataTable: "metadata"}))
		test(t, f)
	})
}

func newImportCell(batchNumber, rowIndex int) (client.Key, []byte) {
	row := fmt.Sprintf("row%02d/%03d", rowIndex, batchNumber)
	return client.Key{Table: fixture.TableName, Row: row, Column: "c"}, append(make([]byte, importValueBytes), row...)
}

// importBatches repeats each batch until it succeeds. The rows of all batches interleave.
func (f *importFixture) importBatches(count int) error {
	write := func(writer client.ReadWriter) error {
		for rowIndex := range importRowCount {
			writer.Set(newImportCell(f.batchCount, rowIndex))
		}
		writer.Add(importCounter, 1)
		return nil
	}
	for end := f.batchCount + count; f.batchCount < end; f.batchCount++ {
		for f.admin.ImportBatch(f.Ctx, importID, uint64(f.batchCount), write) != nil {
			if err := rpc.Sleep(f.Ctx, fixture.PollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *importFixture) finishAndVerify() {
	f.finishAndReadRows()
	f.Workload.VerifyReplicas()
}

func (f *importFixture) finishAndReadRows() {
	f.RetryUntilSuccess("finish the import", func() error { return f.admin.FinishRestore(f.Ctx, importID, nil) })
	snapshot, err := f.Client.NewSnapshot(f.Ctx)
	require.NoError(f.T, err)
	cellCount := 0
	for cell, err := range snapshot.Scan(f.Ctx, client.NewPrefixRange(fixture.TableName, "row")) {
		require.NoError(f.T, err)
		key, value := newImportCell(cellCount%f.batchCount, cellCount/f.batchCount)
		require.Equal(f.T, key, cell.Key)
		require.Equal(f.T, value, cell.Value)
		cellCount++
	}
	require.Equal(f.T, f.batchCount*importRowCount, cellCount)
	counter, err := snapshot.Sum(f.Ctx, importCounter)
	require.NoError(f.T, err)
	require.EqualValues(f.T, f.batchCount, counter.GetValue(0))
}

func (f *importFixture) withholdStaging(node *clustertest.Node) (resume func()) {
	return f.AddFilter(func(m fixture.Message) bool { return m.To == node.Name && m.Request.GetStageImport() != nil })
}

func TestImportBypassesTheLogAndCountsARepeatedBatchOnce(t *testing.T) {
	runImportTest(t, func(t *testing.T, f *importFixture) {
		largeEntryCount := f.CountMessages(func(m fixture.Message) bool {
			return m.IsInGroup(fixture.FirstShardID) && len(m.Raft.Entries) > 0 && len(m.Raft.Entries[0].Data) > 1<<10
		})
		require.NoError(t, f.importBatches(2))
		f.batchCount = 0
		require.NoError(t, f.importBatches(3))
		require.Zero(t, largeEntryCount.Load())
		f.finishAndVerify()
	})
}

func TestImportIsNotAcknowledgedUntilAQuorumHasItsFiles(t *testing.T) {
	runImportTest(t, func(t *testing.T, f *importFixture) {
		resumeFiles := f.AddFilter(func(m fixture.Message) bool { return m.Request.GetStageImport() != nil })
		result := fixture.StartCall(func() error { return f.importBatches(1) })
		time.Sleep(10 * time.Second)
		require.Empty(t, result)
		resumeFiles()
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[1])
		require.NoError(t, <-result)
		f.finishAndVerify()
	})
}

// The second store has the files without the entry, and the third the entry without the files.
func TestStagedFilesSurviveAPowerLossAndTheLeader(t *testing.T) {
	runImportTest(t, func(t *testing.T, f *importFixture) {
		resumeEntries, resumeStaging := f.WithholdEntries(fixture.FirstShardID, f.StoreNodes[1]), f.withholdStaging(f.StoreNodes[2])
		resumeFiles := f.AddFilter(func(m fixture.Message) bool { return m.To == f.StoreNodes[2].Name && m.FileChunk != nil })
		require.NoError(t, f.importBatches(1))
		time.Sleep(5 * time.Second)
		f.CutPower(rand.New(rand.NewPCG(1, 0)), f.StoreNodes...)
		resumeEntries()
		resumeStaging()
		resumeFiles()
		fixture.StartNodes(f.StoreNodes[1:])
		require.NoError(t, f.importBatches(1))
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[2])
		f.StoreNodes[0].Start()
		f.finishAndVerify()
	})
}

func TestReplicaRestartsFromAPeerThatHasMergedTheImportedFiles(t *testing.T) {
	for _, isSplit := range []bool{false, true} {
		t.Run(fmt.Sprintf("isSplit=%t", isSplit), func(t *testing.T) {
			runImportTest(t, func(t *testing.T, f *importFixture) {
				lagging := f.StoreNodes[2]
				lagging.Stop()
				require.NoError(t, f.importBatches(mergedBatchCount))
				time.Sleep(5 * time.Second)
				if isSplit {
					f.SplitShard("row10")
				}
				offerCount := f.CountMessages(func(m fixture.Message) bool { return m.OffersSnapshot(fixture.FirstShardID) })
				lagging.Start()
				f.TransferLeader("row00", lagging)
				f.finishAndVerify()
				require.Zero(t, offerCount.Load())
				f.WaitUntil("the checkpoint is counted", func() bool { return f.CountEvents("snapshots_installed") > 0 })
			})
		})
	}
}

func TestImportSurvivesSplitsMovesAndPowerLosses(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runImportTest(t, func(t *testing.T, f *importFixture) {
				random, target := rand.New(rand.NewPCG(seed, 0)), f.AddStore()
				stopImports := f.StartTask(func(ctx context.Context) {
					for f.importBatches(1) == nil && rpc.Sleep(ctx, 100*time.Millisecond) == nil {
					}
				})
				waitForStaging := func() {
					f.WaitForMessages("files are staged", 1+random.Int64N(4), func(m fixture.Message) bool { return m.Request.GetStageImport() != nil })
				}
				for _, fault := range []func(){
					func() { f.CyclePower(random, f.StoreNodes[random.IntN(3)]) },
					func() { f.SplitShard("row10") },
					func() { f.MoveReplica("row10", f.StoreNodes[random.IntN(3)], target) },
					func() { f.CyclePower(random, f.StoreNodes...) },
				} {
					waitForStaging()
					fault()
				}
				waitForStaging()
				stopImports()
				f.finishAndVerify()
			})
		})
	}
}

func TestImportSurvivesAPowerLossAtEachDiskOperation(t *testing.T) {
	for index := range 24 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runImportTest(t, func(t *testing.T, f *importFixture) {
				node := f.StoreNodes[index%2]
				fault := f.AttachDiskFault(node)
				f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
				crashDisk := fault.CutPowerAtOperation(node, int64(1+index/2), rand.New(rand.NewPCG(uint64(index), 0)))
				result := fixture.StartCall(func() error { return f.importBatches(2) })
				f.WaitUntil("the power is cut", func() bool { return crashDisk.Load() != nil })
				fault.RemoveInjector()
				fixture.RestartWithDisk(node, crashDisk.Load())
				require.NoError(t, <-result)
				f.finishAndVerify()
			})
		})
	}
}

func TestSealedImportYieldsEachCandidateOnceAndRejectsMore(t *testing.T) {
	runImportTest(t, func(t *testing.T, f *importFixture) {
		// The safe point advances only once the coordinators reach the stores.
		f.EnableBalancer()
		key := client.Key{Table: fixture.TableName, Row: "candidate", Column: "c"}
		importCandidate := func(number byte) error {
			return f.admin.ImportCandidates(f.Ctx, importID, func(writer client.ReadWriter) error {
				// Two of these fill a response, so the scan resumes inside the cell.
				writer.Set(key, append([]byte{number}, make([]byte, 600<<10)...))
				return nil
			})
		}
		for _, number := range []byte{0, 1, 2, 1, 3, 4} {
			require.NoError(t, importCandidate(number))
			// The next file is stored with a later safe point, and no collection may drop a candidate.
			time.Sleep(10 * time.Second)
		}
		scanNumbers := func() (numbers []byte, _ error) {
			for cell, err := range f.admin.ScanCandidates(f.Ctx, importID, client.Range{Table: key.Table}) {
				if err != nil {
					return nil, err
				}
				numbers = append(numbers, cell.Value[0])
			}
			return numbers, nil
		}
		_, err := scanNumbers()
		require.ErrorIs(t, err, admin.ErrRestoreRefused)
		require.NoError(t, f.admin.SealCandidates(f.Ctx, importID))
		require.ErrorIs(t, importCandidate(5), admin.ErrRestoreRefused)
		numbers, err := scanNumbers()
		require.NoError(t, err)
		require.ElementsMatch(t, []byte{0, 1, 2, 3, 4}, numbers)
	})
}

func TestStagedFilesOfADeposedLeaderAreDeleted(t *testing.T) {
	runImportTest(t, func(t *testing.T, f *importFixture) {
		countFiles := func() int {
			names, err := f.StoreNodes[0].Disk.List(fixture.RunDirectory)
			require.NoError(t, err)
			return len(names)
		}
		f.withholdStaging(f.StoreNodes[1])
		f.withholdStaging(f.StoreNodes[2])
		ctx, cancel := context.WithTimeout(f.Ctx, 5*time.Second)
		defer cancel()
		require.Error(t, f.admin.ImportBatch(ctx, importID, 0, func(writer client.ReadWriter) error {
			writer.Set(importCounter, make([]byte, 1<<20))
			return nil
		}))
		require.Equal(t, 1, countFiles())
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[1])
		f.WaitUntil("the staged file is deleted", func() bool { return countFiles() == 0 })
	})
}
