// Package lsmtest has the fixtures that the tests of package lsm and its subpackages share.
package lsmtest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
)

// Path is that of a fixture's directory.
const Path = "/runs"

// Schema describes the keys of EncodeKey.
var Schema = kv.Schema{
	GetGroupLength: func(key []byte) int { return bytes.IndexByte(key, '/') + 1 },
	GetRowLength:   func(key []byte) int { return cmp.Or(bytes.IndexByte(key, '/')+1, len(key)) },
	VersionLength:  2,
	Describe: func(key []byte) (uint64, bool) {
		return uint64(binary.BigEndian.Uint16(key[len(key)-2:])), bytes.Contains(key, []byte("deleted"))
	},
}

// The bounds of all test keys.
var (
	LowestKey  = []byte{}
	HighestKey = []byte{0xff}
)

// EncodeKey returns a group and row, which ends in "/", some text and a two-byte timestamp.
func EncodeKey(group, text string, timestamp int) string {
	return string(binary.BigEndian.AppendUint16([]byte(group+"/"+text), uint16(timestamp)))
}

// ComputeValue gives a key its one value, which may be empty or exceed a block.
func ComputeValue(key string) string {
	hash := kv.HashGroup([]byte(key))
	return string(bytes.Repeat([]byte{byte(hash >> 8)}, []int{0, 1, 20, 200}[hash%4]))
}

// Fixture is a directory with very small blocks and sections.
type Fixture struct {
	T         require.TestingT
	FS        vfs.FS
	Directory *lsm.Directory
}

// OpenFixture returns a fixture whose cache holds almost nothing.
func OpenFixture(t require.TestingT, fs vfs.FS) *Fixture { return OpenFixtureWithCache(t, fs, 1000) }

// OpenFixtureWithCache returns a fixture with a cache of cacheBytes.
func OpenFixtureWithCache(t require.TestingT, fs vfs.FS, cacheBytes int64) *Fixture {
	directory, err := lsm.OpenDirectory(table.Options{FS: fs, Path: Path, Schema: Schema, CacheBytes: cacheBytes, BlockBytes: 64, SectionBytes: 300})
	require.NoError(t, err)
	return &Fixture{T: t, FS: fs, Directory: directory}
}

// NewReadCountingFS returns a file system in memory, and the counter of its reads at an offset.
func NewReadCountingFS() (vfs.FS, *atomic.Int64) {
	readCount := new(atomic.Int64)
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	})), readCount
}

// CommitNothing is an lsm.Commit that succeeds.
func CommitNothing(lsm.Partitions) error { return nil }

// AddKeys adds and publishes keys, with the values of ComputeValue.
func AddKeys(tree *lsm.Tree, keys ...string) {
	for _, key := range keys {
		tree.Add([]byte(key), []byte(ComputeValue(key)))
	}
	tree.Publish()
}

// FlushTree flushes all entries.
func (f *Fixture) FlushTree(tree *lsm.Tree) {
	require.NoError(f.T, tree.Flush(context.Background(), tree.Freeze(), LowestKey, HighestKey, CommitNothing))
}

// RunCompaction writes, installs and closes a compaction.
func (f *Fixture) RunCompaction(planned *compaction.Compaction) {
	defer planned.Close()
	_, err := planned.Write(context.Background())
	require.NoError(f.T, err)
	require.NoError(f.T, planned.Install(CommitNothing))
}

// CollectAll collects each partition, which for a small tree is one compaction.
func (f *Fixture) CollectAll(tree *lsm.Tree, collector compaction.Collector) {
	f.RunCompaction(compaction.PlanCollection(tree, collector, listPartitionKeys(tree)...))
}

// SampleAll estimates the garbage of each partition. The caller must call install once.
func (f *Fixture) SampleAll(tree *lsm.Tree, collector compaction.Collector) (install func()) {
	estimation := compaction.PlanEstimation(tree, collector, listPartitionKeys(tree)...)
	_, err := estimation.Sample(context.Background())
	require.NoError(f.T, err)
	return func() {
		estimation.Install()
		estimation.Close()
	}
}

func listPartitionKeys(tree *lsm.Tree) (keys [][]byte) {
	for _, status := range compaction.DescribePartitions(tree, compaction.Collector{}) {
		keys = append(keys, status.Key)
	}
	return keys
}

// NeedsMerge reports whether a merge is due in any partition.
func NeedsMerge(tree *lsm.Tree) bool {
	return slices.ContainsFunc(compaction.DescribePartitions(tree, compaction.Collector{}), func(status compaction.PartitionStatus) bool { return status.NeedsMerge })
}

// ListFiles waits for the pending removals.
func (f *Fixture) ListFiles() []string {
	f.Directory.WaitForRemovals()
	names, err := f.FS.List(Path)
	require.NoError(f.T, err)
	slices.Sort(names)
	return names
}

// ReadKeys also checks the values.
func ReadKeys(t require.TestingT, it *lsm.Iterator, limit int) []string {
	keys := []string{}
	for ; it.IsValid() && len(keys) < limit; it.Next() {
		key := string(it.GetKey())
		if string(it.GetValue()) != ComputeValue(key) {
			require.FailNow(t, "wrong value", "key %q has the value %q", key, it.GetValue())
		}
		keys = append(keys, key)
	}
	return keys
}

// ReadAllKeys is ReadKeys for a whole view.
func ReadAllKeys(t require.TestingT, view *lsm.View, options lsm.IteratorOptions) ([]string, error) {
	it := view.NewIterator(options)
	it.Seek(nil)
	keys := ReadKeys(t, it, 1<<30)
	return keys, it.Close()
}

// ListNumberedKeys returns a key in each of count rows, in ascending order.
func ListNumberedKeys(count, timestamp int) (keys []string) {
	for index := range count {
		keys = append(keys, EncodeKey(fmt.Sprintf("%04d", index), "", timestamp))
	}
	return keys
}

// GetTimestamp returns the timestamp of a key.
func GetTimestamp(key string) uint64 {
	timestamp, _ := Schema.Describe([]byte(key))
	return timestamp
}

// NewDroppingCollector drops the keys with one timestamp.
func NewDroppingCollector(dropped uint64) compaction.Collector {
	return NewCollector(dropped, func(_, key []byte) bool { return GetTimestamp(string(key)) == dropped })
}

// NewCollector drops the keys for which isGarbage holds. previousKey is empty for the first.
func NewCollector(timestamp uint64, isGarbage func(previousKey, key []byte) bool) compaction.Collector {
	return compaction.Collector{
		Timestamp:        timestamp,
		NewGarbageDigest: func(uint64) compaction.GarbageDigest { return &garbageDigest{isGarbage: isGarbage} },
		Filter: func(view *lsm.View, emit lsm.Visitor) error {
			var previousKey []byte
			return compaction.KeepAll(view, func(key, value []byte) error {
				isDropped := isGarbage(previousKey, key)
				if previousKey = append(previousKey[:0], key...); isDropped {
					return nil
				}
				return emit(key, value)
			})
		},
	}
}

type garbageDigest struct {
	isGarbage   func(previousKey, key []byte) bool
	previousKey []byte
	digest      kv.Digest
}

func (d *garbageDigest) AddEntry(key, value []byte) {
	if d.isGarbage(d.previousKey, key) {
		d.digest.AddEntry(key, value)
	}
	d.previousKey = append(d.previousKey[:0], key...)
}

func (d *garbageDigest) Finish() kv.Digest { return d.digest }

// PartitionBytes is that of NewPartitionedTree.
const PartitionBytes = 10_000

// NewPartitionedTree returns a tree of one flush file, and about 25 partitions.
func NewPartitionedTree(t *testing.T) (*Fixture, *lsm.Tree) {
	f := OpenFixture(t, vfs.NewMem())
	f.Directory.Options.PartitionBytes = PartitionBytes
	tree := f.Directory.NewTree(nil)
	AddKeys(tree, ListNumberedKeys(4000, 1)...)
	f.FlushTree(tree)
	f.RunCompaction(compaction.PlanSplit(tree))
	return f, tree
}

// CopyPartitions returns the partitions that receiver makes of those of tree.
func CopyPartitions(t require.TestingT, tree *lsm.Tree, receiver *transfer.Receiver) lsm.Partitions {
	manifest := tree.GetPartitions().BuildManifest()
	receiver.SelectFiles(manifest.Files)
	require.NoError(t, receiver.FetchFiles(context.Background(), transfer.FetchOptions{Sources: []transfer.Source{transfer.LocalSource{Directory: tree.Directory}}}))
	partitions, err := receiver.OpenPartitions(manifest.Partitions)
	require.NoError(t, err)
	return partitions
}

// RequireViolation expects action to violate the invariant whose message contains expectedMessage.
func RequireViolation(t *testing.T, expectedMessage string, action func()) {
	t.Helper()
	defer func() { require.Regexp(t, "^invariant violated: .*"+expectedMessage, recover()) }()
	action()
}
