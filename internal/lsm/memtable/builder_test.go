package memtable_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/lsm/kv"
	"github.com/cutwater/cutwater/internal/lsm/memtable"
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
