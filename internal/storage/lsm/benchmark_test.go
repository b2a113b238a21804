package lsm_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/test/lsmtest"
)

// BenchmarkMergeMemoryRuns reads 100 transactions of links, as a flush does.
func BenchmarkMergeMemoryRuns(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	tree := lsmtest.OpenFixture(b, vfs.NewMem()).Directory.NewTree(nil)
	for timestamp := range 100 {
		var keys []string
		for range 100 {
			host := fmt.Sprintf("dln:com.site-%d.www", random.IntN(2000))
			for range 20 {
				target := fmt.Sprintf("ssection-%d/a-page-with-a-long-name-%d", random.IntN(5), random.IntN(200))
				keys = append(keys, lsmtest.EncodeKey(host, target, timestamp), lsmtest.EncodeKey(host, target+"|the-source-of-the-link", timestamp))
			}
		}
		for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
			tree.Add([]byte(key), []byte("an anchor"))
		}
		tree.Publish()
	}
	view, keyCount := tree.OpenView(), 0
	defer view.Close()
	for b.Loop() {
		require.NoError(b, view.Visit(lsm.IteratorOptions{}, func([]byte, []byte) error {
			keyCount++
			return nil
		}))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(keyCount), "ns/key")
}
