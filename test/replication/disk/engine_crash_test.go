package disk

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

const (
	historyTable    = "history"
	historyRowCount = 1000
	// A copy is stored as a reference, since its column sorts before that of its source.
	copyColumn, sourceColumn, sumColumn = "copy", "source", "sum"
)

var stepCountKey = client.Key{Table: historyTable, Row: "steps", Column: "count"}

// history commits a sequence of transactions that its seed determines. Each records
// its number, so a snapshot must equal the model after exactly that many.
type history struct {
	f                 *fixture.Fixture
	seed              uint64
	acknowledgedCount atomic.Int64
}

// rowWrite is what a step does to one row. Only an empty value deletes the source.
type rowWrite struct {
	row    string
	value  []byte
	isCopy bool
	delta  int64
}

func getHistoryRow(index int) string { return fmt.Sprintf("%02d\x00%d", index/10, index%10) }

// listWrites returns the writes of a step, to distinct rows. Row 0 is always among
// them, so that its counter gets rollups.
func (h *history) listWrites(step int) (writes []rowWrite) {
	random := rand.New(rand.NewPCG(h.seed, uint64(step)))
	for index := 0; index < historyRowCount; index += 1 + random.IntN(30) {
		value := make([]byte, []int{0, 10, 300, 3000}[random.IntN(4)])
		// The values of even rows can be compressed.
		for offset := range min(len(value), 8+index%2*len(value)) {
			value[offset] = byte(random.Uint32())
		}
		writes = append(writes, rowWrite{getHistoryRow(index), value, random.IntN(3) == 0, 2*random.Int64N(2) - 1})
	}
	return writes
}

func readStepCount(ctx context.Context, reader client.Reader) (int, error) {
	cell, err := reader.Get(ctx, stepCountKey)
	if err != nil || !cell.Exists {
		return 0, err
	}
	return strconv.Atoi(string(cell.Value))
}

func (h *history) commitStep(ctx context.Context) (err error) {
	var step int
	_, err = h.f.Client.Update(ctx, func(transaction client.ReadWriter) (err error) {
		if step, err = readStepCount(ctx, transaction); err != nil {
			return err
		}
		writes := h.listWrites(step)
		var keys []client.Key
		for _, write := range writes {
			keys = append(keys, client.Key{Table: historyTable, Row: write.row, Column: sourceColumn})
		}
		sources, err := transaction.BatchGet(ctx, keys)
		if err != nil {
			return err
		}
		for index, write := range writes {
			if write.isCopy {
				transaction.Copy(sources[index], copyColumn)
			}
			if len(write.value) == 0 {
				transaction.Delete(keys[index])
			} else {
				transaction.Set(keys[index], write.value)
			}
			transaction.Add(client.Key{Table: historyTable, Row: write.row, Column: sumColumn}, write.delta)
		}
		transaction.Set(stepCountKey, []byte(strconv.Itoa(step+1)))
		return nil
	})
	if err == nil {
		h.acknowledgedCount.Store(int64(step + 1))
	}
	return err
}

// computeModel returns each counter, and the checksum of each cell, unless that is zero.
func (h *history) computeModel(stepCount int) map[client.Key]int64 {
	model := map[client.Key]int64{}
	set := func(key client.Key, value int64) {
		if model[key] = value; value == 0 {
			delete(model, key)
		}
	}
	for step := range stepCount {
		for _, write := range h.listWrites(step) {
			getKey := func(column string) client.Key { return client.Key{Table: historyTable, Row: write.row, Column: column} }
			if write.isCopy {
				set(getKey(copyColumn), model[getKey(sourceColumn)])
			}
			set(getKey(sourceColumn), int64(crc32.ChecksumIEEE(write.value)))
			set(getKey(sumColumn), model[getKey(sumColumn)]+write.delta)
		}
	}
	return model
}

func (h *history) readSnapshot(ctx context.Context) (stepCount int, content map[client.Key]int64, err error) {
	snapshot, err := h.f.Client.NewSnapshot(ctx)
	if err != nil {
		return 0, nil, err
	}
	content = map[client.Key]int64{}
	for cell, err := range snapshot.Scan(ctx, client.Range{Table: historyTable}) {
		if err != nil {
			return 0, nil, err
		}
		content[cell.Key] = int64(crc32.ChecksumIEEE(cell.Value))
	}
	for counter, err := range snapshot.ScanCounters(ctx, client.Range{Table: historyTable}) {
		if err != nil {
			return 0, nil, err
		}
		content[counter.Key] = counter.GetValue(0)
	}
	delete(content, stepCountKey)
	stepCount, err = readStepCount(ctx, snapshot)
	return stepCount, content, err
}

func (h *history) verifyData() {
	h.f.RetryUntilSuccess("read a snapshot", func() error {
		stepCount, content, err := h.readSnapshot(h.f.Ctx)
		if err == nil {
			require.GreaterOrEqual(h.f.T, int64(stepCount), h.acknowledgedCount.Load())
			require.Equal(h.f.T, h.computeModel(stepCount), content)
		}
		return err
	})
}

// runLoad commits steps, and at times lets the stores collect, or merges two shards.
func (h *history) runLoad(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		switch _ = h.commitStep(ctx); random.IntN(40) {
		case 0:
			_ = h.f.AdvanceSafePoint(ctx)
		case 1:
			if status, err := routing.CallCoordinator(ctx, h.f.Router, pb.CoordinatorClient.GetStatus, &pb.Empty{}); err == nil && len(status.Shards) > 1 {
				pair := status.Shards[random.IntN(len(status.Shards)-1):]
				_, _ = h.f.Router.CallRow(ctx, pair[0].Report.Shard.Start, fixture.NewMerge(pair[1].Report.Shard))
			}
		case 2, 3:
			// Long sums cause rollups.
			_, _, _ = h.readSnapshot(ctx)
		}
	}
}

func measureRunFiles(disk vfs.FS) (byteCount int64) {
	names, _ := disk.List(fixture.RunDirectory)
	for _, name := range names {
		if info, err := disk.Stat(fixture.RunDirectory + name); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// The limits are so small that checkpoints, merges of runs, collections, splits and,
// with three stores, snapshots are always under way. With one store, no other replica
// can hide a loss. The seed fixes the data and the crash points, not the interleaving.
func TestPowerLossAtRandomEngineOperations(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*fixture.SeedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: 1 + int(seed%2*2), MemoryBytes: 384 << 10, SplitBytes: 1 << 20, LogRetentionBytes: 64 << 10})
				stopSplits := f.StartSizeSplits(1 << 20)
				h, random := &history{f: f, seed: seed}, rand.New(rand.NewPCG(seed, 0))
				var faults []*fixture.DiskFault
				for _, node := range f.StoreNodes {
					faults = append(faults, f.AttachDiskFault(node))
				}
				for round := range uint64(6) {
					index := random.IntN(len(faults))
					crashDisk := faults[index].CutPowerAtOperation(f.StoreNodes[index], 1+random.Int64N(1500), random)
					stopLoad := f.StartTask(func(ctx context.Context) { h.runLoad(ctx, rand.New(rand.NewPCG(seed, 1+round))) })
					f.WaitUntil("the power fails", func() bool { return crashDisk.Load() != nil })
					faults[index].RemoveInjector()
					fixture.RestartWithDisk(f.StoreNodes[index], crashDisk.Load())
					stopLoad()
					h.verifyData()
				}
				stopSplits()
				f.Workload.VerifyReplicas()
				require.Greater(t, len(f.GetStatus().Shards), 1)

				// Once every row is deleted, no crash may have left a file behind.
				f.RetryUntilSuccess("delete all rows", func() error { return h.deleteRows(f.Ctx) })
				f.WaitUntil("the run files are nearly empty", func() bool {
					return f.AdvanceSafePoint(f.Ctx) == nil && !slices.ContainsFunc(f.StoreNodes, func(node *clustertest.Node) bool { return measureRunFiles(node.Disk) > 16<<10 })
				})
			})
		})
	}
}

func (h *history) deleteRows(ctx context.Context) error {
	_, content, err := h.readSnapshot(ctx)
	if err != nil {
		return err
	}
	_, err = h.f.Client.Update(ctx, func(transaction client.ReadWriter) error {
		for key, value := range content {
			if key.Column == sumColumn {
				transaction.Add(key, -value)
			} else {
				transaction.Delete(key)
			}
		}
		return nil
	})
	return err
}
