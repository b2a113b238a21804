package linkindex

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

func (f *fixture) submitChanges(changes ...*crawl.Change) []PageResult {
	results := slices.Repeat([]PageResult{{Err: assert.AnError}}, len(changes))
	f.index.SubmitPages(f.t.Context(), encodeVersions(f.t, changes...), func(reported []PageResult) {
		for _, result := range reported {
			assert.Equal(f.t, assert.AnError, results[result.Index].Err, "version %d is reported twice", result.Index)
			results[result.Index] = result
		}
	})
	return results
}

func TestConcurrentSubmissionsStoreTheWinnerOfEachPage(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	winners := map[string]*crawl.Change{}
	var all []*crawl.Change
	var submissions sync.WaitGroup
	for range 8 {
		changes := make([]*crawl.Change, 25)
		for index := range changes {
			// The few fetch times make ties, and lie on both sides of zero.
			change := parseChange(t, fmt.Sprint("http://a.com/", random.IntN(40)), 1, fmt.Sprintf(`"links":[],"content_hash":"%d"`, random.IntN(3)))
			change.FetchedAt, changes[index] = time.Unix(random.Int64N(3)-1, 0), change
			if winner := winners[change.URL]; winner == nil || crawl.CompareVersions(change, winner) > 0 {
				winners[change.URL] = change
			}
		}
		all = append(all, changes...)
		submissions.Go(func() {
			for _, result := range f.submitChanges(changes...) {
				assert.NoError(t, result.Err)
			}
		})
	}
	submissions.Wait()
	snapshot := f.takeSnapshot()
	for index, replay := range f.submitChanges(all...) {
		cell, err := snapshot.Get(t.Context(), buildPageKey(all[index].URL, schema.SourceColumn))
		require.NoError(t, err)
		require.Equal(t, schema.EncodePage(winners[all[index].URL]), cell.Value)
		require.Equal(t, PageResult{Index: index, Timestamp: cell.Timestamp}, replay)
	}
}

func TestSourceVersionOfUnknownFormatFailsOnlyItsSubmittedPage(t *testing.T) {
	f := newFixture(t)
	f.writeCells(func(transaction client.ReadWriter) {
		transaction.Set(buildPageKey(pageURL, schema.SourceColumn), append([]byte{schema.PageFormat + 1}, schema.EncodePage(parseChange(t, pageURL, 1, `"deleted":true`))[1:]...))
	})
	results := f.submitChanges(parseChange(t, pageURL, 2, `"deleted":true`), parseChange(t, pageURL+"other", 2, `"deleted":true`))
	require.ErrorIs(t, results[0].Err, schema.ErrInvalidPageEncoding)
	require.NoError(t, results[1].Err)
	require.True(t, results[1].IsWritten)
}
