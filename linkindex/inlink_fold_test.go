package linkindex

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

func TestFoldKeepsPaginatedLinksAndRemovesEmptyTarget(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	random := rand.New(rand.NewPCG(1, 2))
	anchors, wasUnpacked := map[string]string{}, false
	for round, linkedPercent := range []int{5, 5, 5, 90, 90, 90, 90, 90, 50, 50, 10, 0} {
		var changes []*crawl.Change
		for index := range 400 {
			source, fields := fmt.Sprintf("http://s.com/%03d", index), `"links":[]`
			if delete(anchors, source); random.IntN(100) < linkedPercent {
				anchors[source] = fmt.Sprintf("%040d", random.IntN(2))
				fields = fmt.Sprintf(`"links":[{"url":%q,"anchor":%q}]`, targetURL, anchors[source])
			}
			changes = append(changes, parseChange(t, source, int64(round+1), fields))
		}
		f.indexChanges(changes...)
		if round%2 == 1 {
			request := []string{foldRequestPrefix, sweepRequestPrefix}[round/2%2] + encodeURLKey(targetURL)
			_, err := f.cluster.Update(t.Context(), func(transaction client.ReadWriter) error {
				return foldTargets(t.Context(), transaction, []string{request})
			})
			require.NoError(t, err)
		}
		snapshot := f.takeSnapshot()
		heads, err := readHeadRows(t.Context(), snapshot, []string{targetURL}, 0)
		require.NoError(t, err)
		wasUnpacked = wasUnpacked || isUnpacked(heads[0])
		var expected, actual []Inlink
		for _, source := range slices.Sorted(maps.Keys(anchors)) {
			expected = append(expected, Inlink{Target: targetURL, Source: source, Anchor: anchors[source]})
		}
		for after := ""; ; after = actual[len(actual)-1].Source {
			links, count, err := ListAndCountInlinks(t.Context(), snapshot, targetURL, after, 17)
			require.NoError(t, err)
			require.EqualValues(t, len(anchors), count)
			if actual = append(actual, links...); len(links) < 17 {
				break
			}
		}
		require.Equal(t, expected, actual, "round %d", round)
		require.Empty(t, f.verifyIndex().Differences)
	}
	require.True(t, wasUnpacked)
	require.Empty(t, requireRows(t, f.takeSnapshot().Scan(t.Context(), client.Range{Table: inlinkTable})))
}
