package linkindex

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/observer"
)

// applyFirstRankingCells commits a run of the second stage that applies one cell of each bucket.
func (f *fixture) applyFirstRankingCells() (hasMore bool) {
	run, err := f.cluster.Begin(f.t.Context())
	require.NoError(f.t, err)
	var bucketRows []string
	for bucket := range 100 {
		bucketRows = append(bucketRows, fmt.Sprintf("%02d", bucket))
	}
	err = f.index.ranking.ApplyUpdates(f.t.Context(), run, bucketRows, 0)
	if hasMore = errors.Is(err, observer.ErrIncomplete); !hasMore {
		require.NoError(f.t, err)
	}
	_, err = run.Commit(f.t.Context())
	require.NoError(f.t, err)
	return hasMore
}

func TestLinkWithChangedAnchorIsInEverySnapshot(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.enableRankingViews()
		f.startWorker()
		var targets []string
		for index := range 500 {
			targets = append(targets, fmt.Sprintf("https://target.org/%03d", index))
		}
		// The removals are larger than the additions, so most cells reach their size with one.
		for version, anchor := range []string{strings.Repeat("a", 250), "b"} {
			var links []string
			for _, target := range targets {
				links = append(links, fmt.Sprintf(`{"url":%q,"anchor":%q}`, target, anchor))
			}
			f.indexChanges(parseChange(t, pageURL, int64(1+version), `"links":[`+strings.Join(links, ",")+`]`))
			for hasMore := true; hasMore; {
				hasMore = f.applyFirstRankingCells()
				features, err := GetFeatures(t.Context(), f.takeSnapshot(), targets)
				require.NoError(t, err)
				for _, target := range features[:version*len(features)] {
					require.EqualValues(t, 1, target.ExternalInlinks, target.Target)
				}
			}
		}
	})
}
