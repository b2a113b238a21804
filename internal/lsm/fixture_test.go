package lsm

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testPath = "/runs"

// A test key is a group and row, which ends in "/", some text and a two-byte timestamp.
var testSchema = Schema{
	GetGroupLength: func(key []byte) int { return bytes.IndexByte(key, '/') + 1 },
	GetRowLength:   func(key []byte) int { return cmp.Or(bytes.IndexByte(key, '/')+1, len(key)) },
	Describe: func(key []byte) (uint64, bool) {
		return uint64(binary.BigEndian.Uint16(key[len(key)-2:])), bytes.Contains(key, []byte("deleted"))
	},
}

var lowestKey, highestKey = []byte{}, []byte{0xff}

func encodeKey(group, text string, timestamp int) string {
	return string(binary.BigEndian.AppendUint16([]byte(group+"/"+text), uint16(timestamp)))
}

// computeValue gives a key its one value, which may be empty or exceed a block.
func computeValue(key string) string {
	hash := hashGroup([]byte(key))
	return string(bytes.Repeat([]byte{byte(hash >> 8)}, []int{0, 1, 20, 200}[hash%4]))
}

type fixture struct {
	t         require.TestingT
	fs        vfs.FS
	directory *Directory
}

func openFixture(t require.TestingT, fs vfs.FS) *fixture {
	directory, err := OpenDirectory(Options{FS: fs, Path: testPath, Schema: testSchema, CacheBytes: 1000, BlockBytes: 64, SectionBytes: 300})
	require.NoError(t, err)
	return &fixture{t: t, fs: fs, directory: directory}
}

func commitNothing(Partitions) error { return nil }

func addKeys(tree *Tree, keys ...string) {
	for _, key := range keys {
		tree.Add([]byte(key), []byte(computeValue(key)))
	}
	tree.Publish()
}

func (f *fixture) flush(tree *Tree) {
	require.NoError(f.t, tree.Flush(context.Background(), tree.Freeze(), lowestKey, highestKey, commitNothing))
}

func (f *fixture) compact(compaction *Compaction) {
	defer compaction.Close()
	_, err := compaction.Write(context.Background())
	require.NoError(f.t, err)
	require.NoError(f.t, compaction.Install(commitNothing))
}

// collectAll collects each partition, which for a small tree is one compaction.
func (f *fixture) collectAll(tree *Tree, collector Collector) {
	var keys [][]byte
	for _, status := range tree.DescribePartitions(collector) {
		keys = append(keys, status.Key)
	}
	f.compact(tree.PlanCollection(collector, keys...))
}

func needsMerge(tree *Tree) bool {
	return slices.ContainsFunc(tree.DescribePartitions(Collector{}), func(status PartitionStatus) bool { return status.NeedsMerge })
}

// listFiles waits for the pending removals.
func (f *fixture) listFiles() []string {
	f.directory.removals.Wait()
	names, err := f.fs.List(testPath)
	require.NoError(f.t, err)
	slices.Sort(names)
	return names
}

// readKeys also checks the values.
func readKeys(t require.TestingT, it *Iterator, limit int) []string {
	keys := []string{}
	for ; it.IsValid() && len(keys) < limit; it.Next() {
		key := string(it.GetKey())
		if string(it.GetValue()) != computeValue(key) {
			require.FailNow(t, "wrong value", "key %q has the value %q", key, it.GetValue())
		}
		keys = append(keys, key)
	}
	return keys
}

func readAllKeys(t require.TestingT, view *View, options IteratorOptions) ([]string, error) {
	it := view.NewIterator(options)
	it.Seek(nil)
	keys := readKeys(t, it, 1<<30)
	return keys, it.Close()
}

func listNumberedKeys(count, timestamp int) (keys []string) {
	for index := range count {
		keys = append(keys, encodeKey(fmt.Sprintf("%04d", index), "", timestamp))
	}
	return keys
}
