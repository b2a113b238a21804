package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/proto/pb"
)

type testingT interface {
	require.TestingT
	Cleanup(func())
}

type address struct {
	row, column string
	family      rowcodec.Family
}

type version struct {
	timestamp uint64
	rowcodec.Mutation
}

// modelledEngine applies each commit to an engine and to a list of all versions.
type modelledEngine struct {
	t        testingT
	tree     *lsm.Tree
	writer   *Writer
	versions map[address][]version
	// lastTimestamp is that of the last commit. Start timestamps are odd.
	lastTimestamp uint64
	// remainingReadCount falls with each read of a file. The read that makes it zero fails.
	remainingReadCount int
	// leader, if set, has made the same writes, and has chosen lastStored as the form of the last one.
	leader     *modelledEngine
	lastStored rowcodec.Mutation
}

func newModelledEngine(t testingT) *modelledEngine {
	m := &modelledEngine{t: t, versions: map[address][]version{}}
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			if m.remainingReadCount--; m.remainingReadCount == 0 {
				return errorfs.ErrInjected
			}
		}
		return nil
	}))
	directory, err := lsm.OpenDirectory(table.Options{FS: fs, Path: "runs", Schema: Schema, BlockBytes: 100, SectionBytes: 400})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	m.tree = directory.NewTree(nil)
	m.writer = NewWriter(m.tree, nil)
	return m
}

func (m *modelledEngine) write(write func(*Writer)) {
	write(m.writer)
	m.tree.Publish()
}

func commitNothing(lsm.Partitions) error { return nil }

func (m *modelledEngine) flush() {
	lower, upper := KeyspaceData.GetSpan(nil, rowcodec.MaxRow)
	require.NoError(m.t, m.tree.Flush(context.Background(), m.tree.Freeze(), lower, upper, commitNothing))
}

// commitMutation runs a transaction of one mutation.
func (m *modelledEngine) commitMutation(row string, mutation rowcodec.Mutation) {
	m.lastTimestamp += 2
	m.write(func(writer *Writer) {
		rows := rowcodec.Batch(nil).Append(nil, []byte(row), rowcodec.Mutations(nil).Append(mutation))
		writer.Locks.Add(NewLock(&pb.LockRecord{StartTimestamp: m.lastTimestamp - 1, PrimaryRow: []byte(row), Rows: rows}))
		writer.ReleaseLocks(&pb.ReleaseCommand{
			StartTimestamp: m.lastTimestamp - 1, CommitTimestamp: m.lastTimestamp, Start: []byte(row), End: rowcodec.GetSuccessor([]byte(row)), IsDecision: true,
		}, nil)
	})
	target := address{row, string(mutation.Column), rowcodec.FamilyCell}
	if mutation.Operation == rowcodec.OperationAdd {
		target.family = rowcodec.FamilyCounter
	}
	m.versions[target] = append(m.versions[target], version{m.lastTimestamp, mutation})
}

func (m *modelledEngine) addDelta(row, column string, delta ...int64) {
	m.commitMutation(row, rowcodec.Mutation{Operation: rowcodec.OperationAdd, Column: []byte(column), Value: rowcodec.Vector(delta).AppendEncoded(nil)})
}

func (m *modelledEngine) read(start []byte, read func(*Reader)) {
	view := m.tree.OpenView()
	defer view.Close()
	reader := NewReader(view, start, rowcodec.MaxRow)
	defer func() { require.NoError(m.t, reader.Close()) }()
	read(reader)
}

func (m *modelledEngine) writeRollup(row, column string, timestamp uint64) (isWritten bool) {
	m.read(nil, func(reader *Reader) {
		if rollup := reader.ComputeRollup([]byte(row), []byte(column), timestamp); rollup != nil {
			m.write(func(writer *Writer) { writer.Maintain(&pb.MaintenanceCommand{Rollups: []*pb.KeyValue{rollup}}) })
			isWritten = true
		}
	})
	return isWritten
}

var (
	modelRows    = []string{"\x00", "a", "a\x00", "a\x01", "a\x02"}
	modelColumns = []string{"\x00", "c", "c\x00", "\xffreserved"}
)

// commitRandomVersions favours small deltas, so that sums are often zero.
func (m *modelledEngine) commitRandomVersions(t *rapid.T) {
	for range rapid.IntRange(1, 25).Draw(t, "step count") {
		row, column := rapid.SampledFrom(modelRows).Draw(t, "row"), rapid.SampledFrom(modelColumns).Draw(t, "column")
		switch rapid.SampledFrom([]string{"set", "patch", "delete", "add", "add", "rollup", "flush"}).Draw(t, "step") {
		case "set":
			for range rapid.SampledFrom([]int{1, 1, stepsBeforeSeek + 2}).Draw(t, "version count") {
				m.commitMutation(row, rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(column), Value: generateText(0).Draw(t, "value")})
			}
		case "patch":
			for range rapid.IntRange(1, MaxPatchCount+2).Draw(t, "version count") {
				m.writeSimilarValue(row, column)
			}
		case "delete":
			m.commitMutation(row, rowcodec.Mutation{Operation: rowcodec.OperationDelete, Column: []byte(column)})
		case "add":
			m.addDelta(row, column, rapid.SliceOfN(rapid.Int64Range(-1, 1), 1, 2).Draw(t, "delta")...)
		case "rollup":
			for index := range LongSumLength + rapid.IntRange(0, 3).Draw(t, "extra delta count") {
				m.addDelta(row, column, int64(1-index%2*2))
			}
			m.writeRollup(row, column, m.lastTimestamp-rapid.Uint64Range(0, 4).Draw(t, "rollup lag"))
		case "flush":
			m.flush()
		}
	}
}

// formatCell shortens a long row, and omits the timestamp of a counter, which
// collection may change.
func formatCell(target address, value []byte, timestamp uint64) string {
	if timestamp == 0 {
		return ""
	} else if target.family == rowcodec.FamilyCounter {
		timestamp = 0
	}
	return fmt.Sprintf("%.8q/%q=%q@%d ", target.row, target.column, value, timestamp)
}

func (m *modelledEngine) getExpected(target address, timestamp uint64) string {
	var expected string
	var sum rowcodec.Vector
	for _, v := range m.versions[target] {
		switch {
		case v.timestamp > timestamp:
		case v.Operation == rowcodec.OperationSet:
			expected = formatCell(target, v.Value, v.timestamp)
		case v.Operation == rowcodec.OperationAdd:
			sum = sum.AddEncoded(v.Value)
		default:
			expected = ""
		}
	}
	if encoded := sum.AppendEncoded(nil); len(encoded) > 0 {
		return formatCell(target, encoded, 1)
	}
	return expected
}

func (m *modelledEngine) scanInPages(options ScanOptions) string {
	var result bytes.Buffer
	for start := []byte{}; start != nil; {
		m.read(start, func(reader *Reader) {
			cells, resume := reader.Scan(options)
			start, options.StartColumn = resume.Row, resume.Column
			for _, cell := range cells {
				result.WriteString(formatCell(address{string(cell.Row), string(cell.Column), options.Family}, cell.Value, cell.Timestamp))
			}
		})
	}
	return result.String()
}

// requireModelAt compares every get, and scans in several page sizes.
func (m *modelledEngine) requireModelAt(timestamp uint64) {
	targets := slices.SortedFunc(maps.Keys(m.versions), func(a, b address) int { return cmp.Or(cmp.Compare(a.row, b.row), cmp.Compare(a.column, b.column)) })
	expected := map[address]string{}
	m.read(nil, func(reader *Reader) {
		for _, target := range targets {
			expected[target] = m.getExpected(target, timestamp)
			cell := reader.Get(target.family, []byte(target.row), []byte(target.column), timestamp)
			require.Equal(m.t, expected[target], formatCell(target, cell.Value, cell.Timestamp), "get at %d", timestamp)
		}
	})
	for _, family := range []rowcodec.Family{rowcodec.FamilyCell, rowcodec.FamilyCounter} {
		for _, options := range []ScanOptions{
			{MaxCells: 1, MaxBytes: math.MaxInt}, {MaxCells: math.MaxInt, MaxBytes: 10},
			{Column: []byte("c"), MaxCells: math.MaxInt, MaxBytes: math.MaxInt}, {Column: []byte("\xffreserved"), MaxCells: 2, MaxBytes: math.MaxInt},
		} {
			options.Family, options.Timestamp = family, timestamp
			var expectedScan bytes.Buffer
			for _, target := range targets {
				if target.family == family && (target.column == string(options.Column) || (options.Column == nil && target.column[0] != rowcodec.ReservedColumnPrefix)) {
					expectedScan.WriteString(expected[target])
				}
			}
			require.Equal(m.t, expectedScan.String(), m.scanInPages(options), "scan %+v", options)
		}
	}
}
