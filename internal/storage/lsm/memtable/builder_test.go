package memtable_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/memtable"
	"github.com/cutwater/cutwater/test/lsmtest"
)

func TestSmallBatchesMakeFewMemoryRuns(t *testing.T) {
	t.Parallel()
	builder := memtable.Builder{Schema: &lsmtest.Schema, ExpectsReads: true}
	var cursors []memtable.Cursor
	for index := range 20_000 {
		key := lsmtest.EncodeKey(fmt.Sprint(index*7919%100_000), "", 1)
		builder.Add([]byte(key), []byte(lsmtest.ComputeValue(key)))
		cursors = builder.Build().AppendCursors(cursors[:0], kv.NewTimestampRange(1, 1), false)
		require.NotEmpty(t, cursors)
		require.Less(t, len(cursors), 40)
	}
}

func TestLongRunsAreMergedOnlyAfterSeeks(t *testing.T) {
	t.Parallel()
	const runLength = 3000
	builder := memtable.Builder{Schema: &lsmtest.Schema, ExpectsReads: true}
	var cursors []memtable.Cursor
	addRun := func(timestamp int) {
		for index := range runLength {
			builder.Add([]byte(lsmtest.EncodeKey(fmt.Sprintf("%04d", index), "", timestamp)), nil)
		}
		cursors = builder.Build().AppendCursors(nil, kv.NewTimestampRange(0, 100), false)
	}
	for timestamp := range 10 {
		addRun(timestamp)
	}
	require.Len(t, cursors, 10)
	for range runLength / 4 {
		memtable.AppendInputs(nil, cursors, &kv.SeekTarget{})
	}
	addRun(10)
	require.Len(t, cursors, 1)
}
