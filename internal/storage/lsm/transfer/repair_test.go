package transfer_test

import (
	"context"
	"io"
	"math/big"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
	"github.com/cutwater/cutwater/test/lsmtest"
)

// partialSource has the file of tree in two copies, of which the first has the sections below boundary.
type partialSource struct {
	tree           *lsm.Tree
	boundary       int
	lacksFirstCopy bool
}

func (s partialSource) ReadFile(ctx context.Context, request transfer.Request, sink transfer.Sink) error {
	bitmap := new(big.Int).SetBytes(request.Sections)
	isInFirstCopy, isInSecondCopy := bitmap.BitLen() <= s.boundary && !s.lacksFirstCopy, int(bitmap.TrailingZeroBits()) >= s.boundary
	if request.IsWhole() || (!isInFirstCopy && !isInSecondCopy) {
		return transfer.ErrFileNotFound
	}
	return transfer.LocalSource{Directory: s.tree.Directory}.ReadFile(ctx, request, sink)
}

func readRunFile(t *testing.T, directory *lsm.Directory, number uint64) []byte {
	handle, err := directory.Options.FS.Open(directory.GetPath(number))
	require.NoError(t, err)
	defer handle.Close()
	content, err := io.ReadAll(handle)
	require.NoError(t, err)
	return content
}

func damageRunFile(t *testing.T, directory *lsm.Directory, number uint64, offsets ...int64) {
	handle, err := directory.Options.FS.OpenReadWrite(directory.GetPath(number), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer handle.Close()
	for _, offset := range offsets {
		_, err = handle.WriteAt([]byte("damage"), offset)
		require.NoError(t, err)
	}
}

func TestFileIsRepairedFromPartialCopies(t *testing.T) {
	t.Parallel()
	keys := lsmtest.ListNumberedKeys(1000, 1)
	opened, source := newTree(t, keys), partialSource{tree: newTree(t, keys), boundary: 2}
	file := opened.GetPartitions().ListRuns().DescribeFiles()[0]
	expected := readRunFile(t, opened.Directory, file.Number)
	damageRunFile(t, opened.Directory, file.Number, 10, file.DiskBytes*3/4, file.DiskBytes-10)
	for name, directory := range map[string]*lsm.Directory{"open": opened.Directory, "missing": newTree(t).Directory} {
		require.NoError(t, transfer.RepairFile(t.Context(), directory, file, source), name)
		require.Equal(t, expected, readRunFile(t, directory, file.Number), name)
	}
}

func TestRepairContinuesAfterSectionThatNoSourceHas(t *testing.T) {
	t.Parallel()
	keys := lsmtest.ListNumberedKeys(1000, 1)
	tree, source := newTree(t, keys), partialSource{tree: newTree(t, keys), boundary: 2, lacksFirstCopy: true}
	file := tree.GetPartitions().ListRuns().DescribeFiles()[0]
	damageRunFile(t, tree.Directory, file.Number, 10, file.DiskBytes*3/4)
	var unrepaired *table.UnrepairedError
	require.ErrorAs(t, transfer.RepairFile(t.Context(), tree.Directory, file, source), &unrepaired)
	require.Equal(t, []int{0}, unrepaired.SectionIndexes)
}
