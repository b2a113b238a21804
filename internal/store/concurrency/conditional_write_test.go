package concurrency

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

type valuesByRow map[string][]byte

func encodeValue(versionNumber int64, content string) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{'f'}, uint64(versionNumber)), content...)
}

func (f *fixture) writeConditionally(values valuesByRow) *request {
	var batch rowcodec.Batch
	for _, row := range slices.Sorted(maps.Keys(values)) {
		batch = batch.Append(nil, []byte(row), rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(testColumn), Value: values[row]}))
	}
	span, err := batch.Validate(nil, rowcodec.MaxRow)
	require.NoError(f.t, err)
	operation, err := NewConditionalWrite(&pb.ConditionalWriteRequest{Rows: batch, VersionOffset: 1, FormatLength: 1, StartTimestamp: f.callTimestamp}, span)
	require.NoError(f.t, err)
	return &request{fixture: f, operation: operation}
}

// compareAt locks and compares the rows, and gives the write its commit timestamp.
func (r *request) compareAt(commitTimestamp uint64) *request {
	r.t.Helper()
	*r.expectSteps("compare").step.Timestamp = commitTimestamp
	return r
}

func (r *request) describeOutcomes() string {
	response := r.operation.(*ConditionalWrite).Response
	return fmt.Sprint(response.Outcomes, response.CellTimestamps)
}

func (f *fixture) isCellBlocked(row string, timestamp uint64) bool {
	read := Read{Request: &pb.ReadRequest{Keys: []*pb.Cell{{Row: []byte(row), Column: []byte(testColumn)}}}, End: rowcodec.MaxRow, Timestamp: timestamp}
	return slices.ContainsFunc(f.ListCandidateLocks(read), func(lock *Lock) bool { return read.FindBlocker(lock) != nil })
}

func TestConditionalWriteReplacesOnlyOlderValues(t *testing.T) {
	f, stored := newFixture(t), encodeValue(5, "x")
	f.writeConditionally(valuesByRow{"a": stored, "b": stored, "c": stored, "d": encodeValue(-1, "x"), "f": stored, "g": stored, "h": stored}).
		compareAt(10).expectSteps("write a-h").applyChange()
	write := f.writeConditionally(valuesByRow{
		"a": encodeValue(-6, "x"), "b": stored, "c": encodeValue(6, "x"), "d": encodeValue(0, "x"), "e": stored,
		"f": encodeValue(5, ""), "g": encodeValue(5, "xy"), "h": append([]byte{'g'}, encodeValue(6, "x")[1:]...),
	}).compareAt(20).expectSteps("write c-e")
	require.Equal(t, "[SUPERSEDED IDENTICAL WRITTEN WRITTEN WRITTEN UNORDERED UNORDERED UNORDERED] [10 10 0 0 0 10 10 10]", write.describeOutcomes())
	require.Equal(t, []bool{false, true}, []bool{f.isCellBlocked("b", 30), f.isCellBlocked("c", 30)})
}

func TestConditionalWriteProposesPatchesOfSimilarValues(t *testing.T) {
	f, content := newFixture(t), strings.Repeat("shared text ", 20)
	stored, similar, unrelated := encodeValue(5, content), encodeValue(6, content+"added"), encodeValue(6, strings.ToUpper(content))
	f.writeConditionally(valuesByRow{"b": stored, "c": stored, "d": stored}).compareAt(10).expectSteps("write b-d").applyChange()
	f.prewrite(15, "p", "=a").expectSteps("lock a-a").applyChange()
	write := f.writeConditionally(valuesByRow{"a": similar, "b": encodeValue(4, content), "c": similar, "d": unrelated, "e": similar}).compareAt(20).expectSteps("write c-e")
	proposed := map[string]string{}
	for row, mutation := range listLockedCells(&mvcc.Lock{Rows: write.step.Change.Write.Command.Rows}) {
		proposed[string(row)] = fmt.Sprintf("%d %q", mutation.Operation, mutation.Value)
	}
	require.Equal(t, map[string]string{
		"c": fmt.Sprintf("%d %q", rowcodec.OperationPatch, mvcc.Version{Value: stored, Timestamp: 10, CanBeBase: true}.EncodePatch(similar)),
		"d": fmt.Sprintf("%d %q", rowcodec.OperationSet, unrelated), "e": fmt.Sprintf("%d %q", rowcodec.OperationSet, similar),
	}, proposed)
}

func TestConditionalWriteWithoutAChangeConfirmsTheLeadership(t *testing.T) {
	f, values := newFixture(t), valuesByRow{"a": encodeValue(1, "")}
	f.writeConditionally(values).compareAt(10).expectSteps("write a-a").applyChange()
	f.writeConditionally(values).compareAt(20).expectSteps("confirm")
	require.Zero(t, f.CountLockedRows())
}

func TestConditionalWriteSkipsLockedRowsAndWaitsIfAllAreLocked(t *testing.T) {
	f, value := newFixture(t), encodeValue(1, "")
	f.prewrite(5, "p", "=a", "?b").expectSteps("lock a-b").applyChange()
	first := f.writeConditionally(valuesByRow{"a": value, "b": value, "c": value}).compareAt(10).expectSteps("write c-c")
	require.Equal(t, "[LOCKED LOCKED WRITTEN] [0 0 0]", first.describeOutcomes())
	second := f.writeConditionally(valuesByRow{"a": value, "c": value}).expectSteps("wait")
	first.applyChange()
	require.Equal(t, "[LOCKED IDENTICAL] [0 10]", second.compareAt(20).expectSteps("confirm").describeOutcomes())
}

func TestTransactionWaitsForAConditionalWriteAndConflictsIfItIsOlder(t *testing.T) {
	f := newFixture(t)
	write := f.writeConditionally(valuesByRow{"a": encodeValue(1, "")}).compareAt(10)
	older, younger := f.prewrite(5, "p", "=a").expectSteps("wait"), f.prewrite(15, "p", "?a").expectSteps("wait")
	write.expectSteps("write a-a").applyChange()
	older.expectSteps("fail CONFLICT a")
	younger.expectSteps("lock a-a")
}

func TestConditionalWriteHoldsReadersAndTheStableTimestampUntilItIsApplied(t *testing.T) {
	f := newFixture(t)
	f.LastTimestamp = 7
	write := f.writeConditionally(valuesByRow{"a": encodeValue(1, "")}).compareAt(10)
	requireHeld := func() {
		t.Helper()
		require.Equal(t, []bool{false, true}, []bool{f.isCellBlocked("a", 7), f.isCellBlocked("a", 20)})
		require.EqualValues(t, 7, f.AdvanceStableTimestamp(20))
	}
	requireHeld()
	// The next leader may commit a proposal that has failed.
	f.FinishChange(write.expectSteps("write a-a").step.Change, errors.New("term has ended"))
	requireHeld()
	write.applyChange()
	require.False(t, f.isCellBlocked("a", 20))
	require.EqualValues(t, 20, f.AdvanceStableTimestamp(20))
}

func TestAbortedConditionalWriteUnlocksItsRows(t *testing.T) {
	f := newFixture(t)
	f.writeConditionally(valuesByRow{"a": encodeValue(1, "")}).expectSteps("compare").operation.Abort(f.Manager)
	require.Zero(t, f.CountLockedRows())
}
