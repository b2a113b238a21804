package protocol_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// The rows of the model are rowGroupCount prefixes with rowsPerGroup rows each, which
	// are enough deleted cells for a store to cache their span.
	rowGroupCount = 3
	rowsPerGroup  = 5000
	// Small transactions write every hotRowStride-th row, so that versions accumulate.
	hotRowStride = 700
)

var modelColumns = []string{"a", "b", "c"}

// Scans and change scans read the union of a shard's memtables and runs. At every timestamp
// above the safe point they must equal a model, whatever has flushed, compacted, split,
// merged, collected or transferred those runs.
func TestUnionOfRunsEqualsModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{StoreCount: 3, MemoryBytes: 2 << 20, LogRetentionBytes: 64 << 10})
				f.enableResolvers()
				m := &modelTest{fixture: f, random: rand.New(rand.NewPCG(seed, 1)), versions: []modelVersion{newModelVersion(f.allocateTimestamp())}}
				for _, runOperation := range m.drawOperations() {
					runOperation()
				}
				m.compareScans()
			})
		})
	}
}

// modelVersion is the content of table "t" at a timestamp. It has no counter that is zero.
type modelVersion struct {
	timestamp uint64
	cells     map[client.Key]string
	counters  map[client.Key]int64
}

func newModelVersion(timestamp uint64) modelVersion {
	return modelVersion{timestamp, map[client.Key]string{}, map[client.Key]int64{}}
}

func (v modelVersion) addToCounter(key client.Key, delta int64) {
	if v.counters[key] += delta; v.counters[key] == 0 {
		delete(v.counters, key)
	}
}

// selectRange returns a copy without a timestamp. rows is a whole table or a prefix.
func (v modelVersion) selectRange(rows client.Range) modelVersion {
	isExcluded := func(key client.Key) bool {
		return !strings.HasPrefix(key.Row, rows.Start) || (rows.Column != "" && key.Column != rows.Column)
	}
	selected := modelVersion{cells: maps.Clone(v.cells), counters: maps.Clone(v.counters)}
	maps.DeleteFunc(selected.cells, func(key client.Key, _ string) bool { return isExcluded(key) })
	maps.DeleteFunc(selected.counters, func(key client.Key, _ int64) bool { return isExcluded(key) })
	return selected
}

type modelTest struct {
	*fixture
	random *rand.Rand
	// versions has every commit from the safe point on.
	versions []modelVersion
}

// drawOperations returns the same operations for every seed, in random order.
func (m *modelTest) drawOperations() (operations []func()) {
	for _, operation := range []struct {
		count int
		run   func()
	}{
		{330, func() { m.commitUpdate(m.writeHotRows) }}, {180, m.compareScans}, {6, m.fillAndDeleteGroup}, {15, m.splitRandomShard},
		{24, m.mergeRandomShard}, {18, m.raiseSafePoints}, {12, m.transferRandomLeader}, {1, m.cutStorePower},
	} {
		for range operation.count {
			operations = append(operations, operation.run)
		}
	}
	m.random.Shuffle(len(operations), func(first, second int) { operations[first], operations[second] = operations[second], operations[first] })
	return operations
}

func formatGroupPrefix(groupIndex int) string { return fmt.Sprintf("%d\x00", groupIndex) }

func formatModelRow(groupIndex, rowIndex int) string {
	return fmt.Sprintf("%s%04d", formatGroupPrefix(groupIndex), rowIndex)
}

func (m *modelTest) drawHotRow() string {
	return formatModelRow(m.random.IntN(rowGroupCount), m.random.IntN(rowsPerGroup/hotRowStride+1)*hotRowStride)
}

func (m *modelTest) drawColumn() string { return modelColumns[m.random.IntN(len(modelColumns))] }

// commitUpdate commits the writes of update, which applies them to next too.
func (m *modelTest) commitUpdate(update func(transaction client.ReadWriter, next modelVersion) error) {
	for {
		var next modelVersion
		timestamp, err := m.client.Update(m.ctx, func(transaction client.ReadWriter) error {
			next = m.versions[len(m.versions)-1].selectRange(client.Range{})
			return update(transaction, next)
		})
		if err == nil {
			next.timestamp = uint64(timestamp)
			m.versions = append(m.versions, next)
			return
		}
		require.NotErrorIs(m.t, err, client.ErrUndetermined)
		require.True(m.t, client.IsTransient(err), "%v", err)
	}
}

func (m *modelTest) writeHotRows(transaction client.ReadWriter, next modelVersion) error {
	for range 1 + m.random.IntN(8) {
		key := client.Key{Table: "t", Row: m.drawHotRow(), Column: m.drawColumn()}
		switch m.random.IntN(5) {
		case 0:
			next.cells[key] = strings.Repeat(fmt.Sprint(m.random.Uint32()), 12)
			transaction.Set(key, []byte(next.cells[key]))
		case 1:
			delete(next.cells, key)
			transaction.Delete(key)
		case 2:
			cell, err := transaction.Get(m.ctx, key)
			if err != nil {
				return err
			}
			require.Equal(m.t, next.cells[key], string(cell.Value))
			key.Column = m.drawColumn()
			transaction.Copy(cell, key.Column)
			if delete(next.cells, key); cell.Exists {
				next.cells[key] = string(cell.Value)
			}
		default:
			key.Row, key.Column = formatModelRow(m.random.IntN(rowGroupCount), 4*hotRowStride), modelColumns[0]
			delta := int64(m.random.IntN(5) - 2)
			if m.random.IntN(4) == 0 {
				delta = -next.counters[key]
			}
			next.addToCounter(key, delta)
			transaction.Add(key, delta)
		}
	}
	return nil
}

func (m *modelTest) fillAndDeleteGroup() {
	groupIndex := m.random.IntN(rowGroupCount)
	m.commitUpdate(func(transaction client.ReadWriter, next modelVersion) error {
		for rowIndex := range rowsPerGroup {
			key := client.Key{Table: "t", Row: formatModelRow(groupIndex, rowIndex), Column: "c"}
			transaction.Set(key, []byte("v"))
			next.cells[key] = "v"
		}
		return nil
	})
	m.commitUpdate(func(transaction client.ReadWriter, next modelVersion) error {
		for key := range next.selectRange(client.NewPrefixRange("t", formatGroupPrefix(groupIndex))).cells {
			transaction.Delete(key)
			delete(next.cells, key)
		}
		return nil
	})
}

// compareScans scans the last version or an earlier one, and the changes that led to it.
func (m *modelTest) compareScans() {
	versionIndex := len(m.versions) - 1 - m.random.IntN(2)*m.random.IntN(len(m.versions))
	snapshot, rows := m.openSnapshot(m.versions[versionIndex].timestamp), client.Range{Table: "t"}
	if m.random.IntN(2) == 0 {
		rows = client.NewPrefixRange("t", formatGroupPrefix(m.random.IntN(rowGroupCount)))
	}
	rows.Column = []string{"", "a", "c"}[m.random.IntN(3)]
	expected, actual := m.versions[versionIndex].selectRange(rows), newModelVersion(0)
	for cell, err := range snapshot.Scan(m.ctx, rows) {
		require.NoError(m.t, err)
		actual.cells[cell.Key] = string(cell.Value)
	}
	for counter, err := range snapshot.ScanCounters(m.ctx, rows) {
		require.NoError(m.t, err)
		actual.counters[counter.Key] = counter.GetValue(0)
	}
	require.Equal(m.t, expected, actual)

	since := m.versions[m.random.IntN(versionIndex+1)]
	replayed := since.selectRange(rows)
	for change, err := range snapshot.ScanChanges(m.ctx, rows, client.Timestamp(since.timestamp)) {
		require.NoError(m.t, err)
		switch {
		case change.Delta != nil:
			replayed.addToCounter(change.Key, change.Delta[0])
		case change.Last.IsDelete:
			delete(replayed.cells, change.Key)
		default:
			replayed.cells[change.Key] = string(change.Last.Value)
		}
	}
	require.Equal(m.t, expected, replayed)
}

func (m *modelTest) splitRandomShard() { m.splitAt("t:" + m.drawHotRow()) }

// mergeRandomShard makes one attempt, which the stores may refuse.
func (m *modelTest) mergeRandomShard() {
	if right := m.findShard("t:" + m.drawHotRow()); len(right.Start) > 0 {
		leftRow := bytes.Clone(right.Start)
		leftRow[len(leftRow)-1]--
		_, _ = m.router.CallRow(m.ctx, leftRow, &pb.Request{Body: &pb.Request_Merge{Merge: &pb.MergeRequest{Right: right}}})
	}
}

// raiseSafePoints fences all shards and lets only some collect, so that merges join shards
// whose safe points differ.
func (m *modelTest) raiseSafePoints() {
	m.versions = m.versions[m.random.IntN(len(m.versions)):]
	fence := m.versions[0].timestamp
	require.NoError(m.t, m.router.CallSpan(m.ctx, nil, rowcodec.MaxRow, &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: fence}}}, nil))
	for range 3 {
		m.callRow("t:"+m.drawHotRow(), &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: fence, SafePoint: fence}}})
	}
}

// transferRandomLeader makes one attempt, which the stores may refuse.
func (m *modelTest) transferRandomLeader() {
	row := "t:" + m.drawHotRow()
	members := m.findShard(row).Membership.Members
	transfer := &pb.TransferLeaderRequest{ToNodeId: members[m.random.IntN(len(members))].NodeId}
	_, _ = m.router.CallRow(m.ctx, []byte(row), &pb.Request{Body: &pb.Request_TransferLeader{TransferLeader: transfer}})
}

// cutStorePower writes more than the log retains while a store is down, so that it returns by snapshots.
func (m *modelTest) cutStorePower() {
	node := m.cluster.StoreNodes[m.random.IntN(len(m.cluster.StoreNodes))]
	// The number of values that CutPower draws depends on the timing.
	node.CutPower(rand.New(rand.NewPCG(m.random.Uint64(), 0)))
	m.fillAndDeleteGroup()
	m.fillAndDeleteGroup()
	node.Start()
	m.waitUntil("all replicas answer", func() bool {
		mismatches, err := admin.New(m.client).CompareReplicas(m.ctx)
		require.Empty(m.t, mismatches)
		return err == nil
	})
}
