package table

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// writeLongKeys returns a run of keys that differ only in their last bytes.
func writeLongKeys(t *testing.T, sectionBytes int) *Run {
	schema := kv.Schema{GetGroupLength: func(key []byte) int { return len(key) }, Describe: func([]byte) (uint64, bool) { return 1, false }}
	directory, err := OpenDirectory(Options{FS: vfs.NewMem(), Path: "runs", Schema: schema, SectionBytes: sectionBytes})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	writer, prefix := directory.CreateFile(t.Context(), 0), strings.Repeat("p", 16<<10)
	for index := range 1200 {
		require.NoError(t, writer.Add(fmt.Appendf(nil, "%s%04d", prefix, index), nil))
	}
	runs, err := writer.Finish([]byte("a"), []byte("z"))
	require.NoError(t, err)
	return runs[0]
}

func TestLongSeparatorsEndSection(t *testing.T) {
	t.Parallel()
	sections := writeLongKeys(t, 0).File.sections
	for index := range sections {
		require.Less(t, sections[index].indexLength, minLargeBytes)
	}
}

// Earlier releases wrote such indexes with the default options.
func TestCursorIsChargedForLargeSectionIndexOnce(t *testing.T) {
	t.Parallel()
	run := writeLongKeys(t, math.MaxInt)
	var err error
	cursor, account := NewCursor(run, 0, nil, &err), &memory.Account{Pool: memory.NewPool(0)}
	cursor.LargeBuffers = &LargeBuffers{Account: account}
	require.True(t, cursor.Seek(&kv.SeekTarget{Key: []byte("a")}))
	index := cursor.index
	require.True(t, cursor.Seek(&kv.SeekTarget{Key: []byte("b")}))
	require.Same(t, index, cursor.index, "the cache has no capacity")
	require.EqualValues(t, run.File.sections[0].indexLength, account.GetBytes())
	cursor.LargeBuffers.Release()
	require.Zero(t, account.GetBytes())
}
