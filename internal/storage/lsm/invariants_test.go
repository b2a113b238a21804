//go:build invariants

package lsm_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/test/lsmtest"
)

func TestMisuseOfTreeViolatesInvariant(t *testing.T) {
	t.Parallel()
	key, lowerKey := []byte(lsmtest.EncodeKey("b", "", 1)), []byte(lsmtest.EncodeKey("a", "", 1))
	for expectedMessage, misuseTree := range map[string]func(*lsmtest.Fixture, *lsm.Tree){
		"is not above key": func(_ *lsmtest.Fixture, tree *lsm.Tree) {
			tree.Add(key, nil)
			tree.AddNext(lowerKey, 0, nil)
		},
		"does not share 1 bytes": func(_ *lsmtest.Fixture, tree *lsm.Tree) {
			tree.Add(lowerKey, nil)
			tree.AddNext(key, 1, nil)
		},
		"not published": func(_ *lsmtest.Fixture, tree *lsm.Tree) {
			tree.Add(key, nil)
			tree.Freeze()
		},
		"has the values": func(_ *lsmtest.Fixture, tree *lsm.Tree) {
			tree.Add(key, []byte("first"))
			tree.Add(key, []byte("second"))
			tree.Publish()
		},
		"outside its bounds": func(_ *lsmtest.Fixture, tree *lsm.Tree) {
			lsmtest.AddKeys(tree, string(key))
			_, _ = tree.WriteFlush(t.Context(), tree.Freeze(), lsmtest.LowestKey, lowerKey, nil)
		},
		"its memtables have digest": func(_ *lsmtest.Fixture, tree *lsm.Tree) {
			lsmtest.AddKeys(tree, string(key))
			_ = tree.InstallFlush(tree.Freeze(), nil, lsmtest.CommitNothing)
		},
		"outside its partition": func(_ *lsmtest.Fixture, tree *lsm.Tree) {
			tree.Replace(lsm.Partitions{tree.GetPartitions()[2], tree.GetPartitions()[1]})
		},
		"starts inside a row": func(_ *lsmtest.Fixture, tree *lsm.Tree) {
			tree.Replace(tree.GetPartitions()[:1].Join(key, tree.GetPartitions()[1:2]))
		},
		"after its last reference": func(f *lsmtest.Fixture, tree *lsm.Tree) {
			partitions := tree.GetPartitions()
			tree.Close()
			f.Directory.NewTree(partitions)
		},
		"hide key": func(f *lsmtest.Fixture, _ *lsm.Tree) {
			writer := f.Directory.CreateFile(t.Context(), 0)
			require.NoError(t, writer.Add(key, nil))
			f.Directory.Options.Schema.GetGroupLength = func(key []byte) int { return len(key) }
			_, _ = writer.Finish(nil, nil)
		},
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			f, tree := lsmtest.NewPartitionedTree(t)
			lsmtest.RequireViolation(t, expectedMessage, func() { misuseTree(f, tree) })
		})
	}
}
