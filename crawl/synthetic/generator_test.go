package synthetic_test

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/crawl/synthetic"
)

// sampleStarts are the first indexes of sampled runs, up to the end of the stream.
var sampleStarts = []int64{0, 100_000, 10_000_000, 17_000_000_000, synthetic.MaxChangeCount - 500}

const sampleLength = 500

// TestDefaultStreamIsFrozen fails on any change to the output. Recorded
// measurements refer to this stream: add a workload instead of editing the hashes.
func TestDefaultStreamIsFrozen(t *testing.T) {
	t.Parallel()
	for seed, expected := range map[uint64]string{
		1:         "634edf7efd761af70d2d868837fcb85df06ede5cb3def47228680680c591bce2",
		1<<64 - 1: "d83e880f9778263b854c4fb8d8a223ece73910c312d322f1e80c892ffd243750",
	} {
		generator, digest := synthetic.New(seed), sha256.New()
		for _, start := range sampleStarts {
			for index := start; index < start+sampleLength; index++ {
				change := generator.GetChange(index)
				digest.Write(jsonl.AppendLine(nil, &change))
			}
		}
		require.Equal(t, expected, hex.EncodeToString(digest.Sum(nil)), "seed %d", seed)
	}
}

// TestChangesAreCanonicalAndInThePast relies on ParseLine to normalize URLs, to
// sort and merge links, and to apply the limits.
func TestChangesAreCanonicalAndInThePast(t *testing.T) {
	t.Parallel()
	limit := time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, workload := range synthetic.ListWorkloads() {
		t.Run(workload.Name, func(t *testing.T) {
			t.Parallel()
			generator, err := synthetic.NewWorkload(workload.Name, 7, 100)
			require.NoError(t, err)
			length := int64(20)
			if workload.Name == synthetic.DefaultWorkload {
				length = sampleLength
			}
			var previousTime time.Time
			for _, start := range sampleStarts {
				for index := start; index < start+length; index++ {
					change := generator.GetChange(index)
					parsed, stats, err := jsonl.ParseLine(jsonl.AppendLine(nil, &change), limit)
					require.NoError(t, err)
					require.Equal(t, change, parsed)
					require.Equal(t, crawl.LinkStats{}, stats)
					require.True(t, change.FetchedAt.After(previousTime) && change.FetchedAt.Before(limit), "fetch time %s", change.FetchedAt)
					previousTime = change.FetchedAt
				}
			}
		})
	}
}

func TestChangesDoNotDependOnCallOrder(t *testing.T) {
	t.Parallel()
	forward, backward := synthetic.New(3), synthetic.New(3)
	expected := make([]crawl.Change, 1000)
	for index := range expected {
		expected[index] = forward.GetChange(int64(index))
	}
	for index := len(expected) - 1; index >= 0; index-- {
		require.Equal(t, expected[index], backward.GetChange(int64(index)))
	}
}

func TestSeedsShareNoPage(t *testing.T) {
	t.Parallel()
	seedsByURL := map[string]uint64{}
	for seed := range uint64(3) {
		for index := range int64(2000) {
			url := synthetic.New(seed).GetChange(index).URL
			if owner, found := seedsByURL[url]; found {
				require.Equal(t, owner, seed, url)
			}
			seedsByURL[url] = seed
		}
	}
}

func TestIndexOutsideStreamPanics(t *testing.T) {
	t.Parallel()
	require.Panics(t, func() { synthetic.New(1).GetChange(-1) })
	require.Panics(t, func() { synthetic.New(1).GetChange(synthetic.MaxChangeCount) })
}

func BenchmarkGetChange(b *testing.B) {
	generator, index := synthetic.New(1), int64(10_000_000)
	var line []byte
	for b.Loop() {
		change := generator.GetChange(index)
		line = jsonl.AppendLine(line[:0], &change)
		index++
	}
}
