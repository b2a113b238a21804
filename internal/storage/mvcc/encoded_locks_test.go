package mvcc

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minlz"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/proto/pb"
)

// newSummarizedLock compresses rows, whatever their size.
func newSummarizedLock(t require.TestingT, startTimestamp uint64, primaryRow []byte, rows rowcodec.Batch) *Lock {
	lock := NewLock(&pb.LockRecord{StartTimestamp: startTimestamp, PrimaryRow: primaryRow, Rows: rows})
	var err error
	lock.CompressedRows, err = minlz.Encode(nil, rows, minlz.LevelUncompressed)
	require.NoError(t, err)
	lock.SummarizeVersions()
	return lock
}

func listViewEntries(t require.TestingT, view *lsm.View, options lsm.IteratorOptions) (entries []string) {
	require.NoError(t, view.Visit(options, func(key, value []byte) error {
		entries = append(entries, fmt.Sprintf("%q=%q", key, value))
		return nil
	}))
	return entries
}

func listCheckpointRows(w *Writer) (rows []string) {
	for _, record := range w.GetCheckpoint(&pb.ShardState{Shard: &pb.ShardDescriptor{End: rowcodec.MaxRow}}).Locks {
		for row, mutations := range NewLock(record).Rows.All() {
			rows = append(rows, fmt.Sprintf("%d %q %q", record.StartTimestamp, row, mutations))
		}
	}
	slices.Sort(rows)
	return rows
}

// replicaTrio applies the same transactions in three ways: as a leader and as a follower of summarized
// batches, and with one plain lock record for each row.
type replicaTrio struct {
	leader, follower, rowByRow *Writer
	primaryRows                [][]byte
}

var anyPostingRow = rapid.SliceOfBytesMatching(`[stu]:(p{7}|p{130})?[\x01ab]?(\x00(s{70})?[\x00ab]{0,2})?`)

func drawMutations(t *rapid.T, columns []string) (mutations rowcodec.Mutations) {
	for _, column := range slices.Compact(slices.Sorted(slices.Values(rapid.SliceOfN(rapid.SampledFrom(columns), 1, 3).Draw(t, "columns")))) {
		operation := rowcodec.Operation(rapid.ByteRange(byte(rowcodec.OperationSet), byte(rowcodec.OperationReadLock)).Draw(t, "operation"))
		value := bytes.Repeat([]byte{'v'}, rapid.SampledFrom([]int{0, 1, 20, 200}).Draw(t, "value length"))
		mutations = mutations.Append(rowcodec.Mutation{Operation: operation, Column: []byte(column), Value: value})
	}
	return mutations
}

func (r *replicaTrio) prewriteTransaction(t *rapid.T) {
	rows := slices.CompactFunc(slices.SortedFunc(slices.Values(rapid.SliceOfN(anyPostingRow, 1, 50).Draw(t, "rows")), bytes.Compare), bytes.Equal)
	columns := strings.Fields(rapid.SampledFrom([]string{"v", "v \x00w\x01", "o v", "a b c d e f g h i j o"}).Draw(t, "column set"))
	primaryRow := rapid.SampledFrom(rows).Draw(t, "primary row")
	r.primaryRows = append(r.primaryRows, primaryRow)
	startTimestamp := uint64(2 * len(r.primaryRows))
	var primary, secondaries rowcodec.Batch
	var previousRow []byte
	for _, row := range rows {
		mutations := drawMutations(t, columns)
		r.rowByRow.AddLockRecord(&pb.LockRecord{StartTimestamp: startTimestamp, PrimaryRow: primaryRow, Rows: rowcodec.Batch(nil).Append(nil, row, mutations)})
		if bytes.Equal(row, primaryRow) {
			primary = primary.Append(nil, row, mutations)
		} else {
			secondaries, previousRow = secondaries.Append(previousRow, row, mutations), row
		}
	}
	for _, batch := range []rowcodec.Batch{primary, secondaries} {
		if len(batch) > 0 {
			lock := newSummarizedLock(t, startTimestamp, primaryRow, batch)
			r.leader.Locks.Add(lock)
			r.follower.AddLockRecord(lock.GetRecord().CloneVT())
		}
	}
}

// releaseRows decides a transaction, or releases all or a range of its secondary rows.
func (r *replicaTrio) releaseRows(t *rapid.T) {
	index := rapid.IntRange(max(len(r.primaryRows)-2, 0), len(r.primaryRows)-1).Draw(t, "transaction")
	command := &pb.ReleaseCommand{StartTimestamp: uint64(2*index + 2), End: rowcodec.MaxRow}
	if index%4 != 3 {
		command.CommitTimestamp = command.StartTimestamp + 1
	}
	switch rapid.SampledFrom([]string{"all", "all", "below", "from", "primary"}).Draw(t, "rows") {
	case "below":
		command.End = anyPostingRow.Draw(t, "end")
	case "from":
		command.Start = anyPostingRow.Draw(t, "start")
	case "primary":
		command.Start, command.End, command.IsDecision = r.primaryRows[index], rowcodec.GetSuccessor(r.primaryRows[index]), true
	}
	observed := []*pb.ObservedColumn{{Observer: "observer", TablePrefix: rapid.SliceOfBytesMatching(`[r-v]:`).Draw(t, "observed table"), Column: []byte("o")}}
	commitsReadLock := func(w *Writer) bool {
		defer w.Tree.Publish()
		return slices.ContainsFunc(w.ReleaseLocks(command, observed), func(release Release) bool { return release.HasReadLocks })
	}
	expectsReadLock := commitsReadLock(r.rowByRow)
	for _, w := range []*Writer{r.leader, r.follower} {
		require.Equal(t, expectsReadLock, commitsReadLock(w))
		require.Equal(t, r.rowByRow.ListNotifications(), w.ListNotifications())
		require.Equal(t, r.rowByRow.Tree.GetStatus().Summary, w.Tree.GetStatus().Summary)
	}
}

func TestSummarizedBatchesEqualRowByRowCommits(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		r := &replicaTrio{leader: newModelledEngine(t).writer, follower: newModelledEngine(t).writer, rowByRow: newModelledEngine(t).writer}
		// Each view is read only at the end, when it must still lack the later commits.
		var views [][3]*lsm.View
		openViews := func(*rapid.T) {
			views = append(views, [3]*lsm.View{r.rowByRow.Tree.OpenView(), r.leader.Tree.OpenView(), r.follower.Tree.OpenView()})
		}
		writeCheckpoint := func(t *rapid.T) {
			expectedDigest := r.rowByRow.Tree.GetFrozenDigest(r.rowByRow.Tree.Freeze())
			for _, w := range []*Writer{r.leader, r.follower} {
				require.Equal(t, expectedDigest, w.Tree.GetFrozenDigest(w.Tree.Freeze()))
				require.Equal(t, listCheckpointRows(r.rowByRow), listCheckpointRows(w))
			}
		}
		actions := []func(*rapid.T){r.releaseRows, r.prewriteTransaction, r.releaseRows, openViews, writeCheckpoint, r.releaseRows}
		r.prewriteTransaction(t)
		for range 20 {
			actions[rapid.IntRange(0, len(actions)-1).Draw(t, "action")](t)
		}
		openViews(t)
		writeCheckpoint(t)
		for _, trio := range views {
			for _, options := range []lsm.IteratorOptions{{}, {AfterTimestamp: 3, MaxTimestamp: 7}} {
				expected := listViewEntries(t, trio[0], options)
				require.Equal(t, expected, listViewEntries(t, trio[1], options))
				require.Equal(t, expected, listViewEntries(t, trio[2], options))
			}
			for _, view := range trio {
				view.Close()
			}
		}
	})
}

// The rows of this record cannot be decoded, so any attempt panics.
func TestFollowerCommitsWithoutDecodingRows(t *testing.T) {
	t.Parallel()
	mutations := rowcodec.Mutations(nil).Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("v")})
	record := newSummarizedLock(t, 1, []byte("t:b"), rowcodec.Batch(nil).Append(nil, []byte("t:a"), mutations).Append(nil, []byte("t:c"), mutations)).GetRecord()
	record.CompressedRows = []byte("invalid")
	observed := []*pb.ObservedColumn{{TablePrefix: []byte("t:"), Column: []byte("w")}, {TablePrefix: []byte("s:"), Column: []byte("v")}, {TablePrefix: []byte("u:"), Column: []byte("v")}}
	m := newModelledEngine(t)
	m.write(func(w *Writer) {
		w.AddLockRecord(record)
		w.ReleaseLocks(&pb.ReleaseCommand{StartTimestamp: 1, CommitTimestamp: 2, Start: []byte("t:b"), End: []byte("t:b\x00"), IsDecision: true}, observed)
		w.ReleaseLocks(&pb.ReleaseCommand{StartTimestamp: 1, CommitTimestamp: 2, End: rowcodec.MaxRow}, observed)
	})
	require.Empty(t, m.writer.DecodeLocks())
	require.EqualValues(t, 3, m.tree.GetStatus().Total.KeyCount, "two rows and the outcome")
}
