package table_test

import (
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/lsmtest"
)

// Failure: with a fixed stride, all samples have about the same phase in a periodic pattern of deletions.
func TestSamplesCoverThePhasesOfAPeriodicPattern(t *testing.T) {
	t.Parallel()
	const period, sampleCount = 16, 128
	f := lsmtest.OpenFixture(t, vfs.NewMem())
	tree := f.Directory.NewTree(nil)
	defer tree.Close()
	for _, key := range lsmtest.ListNumberedKeys(period*sampleCount, 1) {
		tree.Add([]byte(key), make([]byte, 200))
	}
	tree.Publish()
	f.FlushTree(tree)
	spans, err := tree.GetPartitions().ListRuns().SampleRows(&lsmtest.Schema, sampleCount, nil)
	require.NoError(t, err)
	require.Len(t, spans, sampleCount)
	phases := map[int]bool{}
	for _, span := range spans[1:] {
		// The bound of a block is a prefix of its first key.
		row, err := strconv.Atoi((string(span.Lower) + "0000")[:4])
		require.NoError(t, err)
		phases[row%period] = true
	}
	require.Greater(t, len(phases), period*3/4)
}
