package linkindex

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

func formatSiteURL(path any) string { return fmt.Sprint("https://site.com/", path) }

func newRedirect(t testing.TB, sourcePath, targetPath any, fetchSecond int64) *crawl.Change {
	return parseChange(t, formatSiteURL(sourcePath), fetchSecond, fmt.Sprintf(`"redirect_to":%q`, formatSiteURL(targetPath)))
}

func (f *fixture) getRedirectTree(reader client.Reader, path any) *RedirectTree {
	f.t.Helper()
	tree, err := GetRedirectTree(f.t.Context(), reader, formatSiteURL(path))
	require.NoError(f.t, err)
	return tree
}

func (f *fixture) getRedirectChain(reader client.Reader, path any) RedirectChain {
	f.t.Helper()
	chain, err := GetRedirectChain(f.t.Context(), reader, formatSiteURL(path))
	require.NoError(f.t, err)
	return chain
}

func TestRedirectTreeFollowsPageChanges(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	before := f.indexChanges(newRedirect(t, "a", "t", 1), newRedirect(t, "b", "a", 1), newRedirect(t, "c", "t", 1),
		parseChange(t, "https://x.com/", 1, `"links":["https://site.com/t","https://site.com/b"]`),
		parseChange(t, "https://y.com/", 1, `"links":["https://site.com/a","https://site.com/b"]`))
	after := f.indexChanges(newRedirect(t, "a", "other", 2), parseChange(t, formatSiteURL("c"), 2, `"links":[]`))
	require.Empty(t, f.getRedirectTree(after, "t").Sources)
	require.EqualValues(t, 3, f.getRedirectTree(after, "other").CountInlinks())

	tree := f.getRedirectTree(before, "t")
	require.Equal(t, &RedirectTree{Target: formatSiteURL("t"), InlinkCount: 1, Sources: []RedirectSource{
		{formatSiteURL("a"), formatSiteURL("t"), 1, 1}, {formatSiteURL("c"), formatSiteURL("t"), 1, 0}, {formatSiteURL("b"), formatSiteURL("a"), 2, 2},
	}}, tree)
	expected := []Inlink{
		{Target: formatSiteURL("t"), Source: "https://x.com/"},
		{Target: formatSiteURL("a"), Source: "https://y.com/"},
		{Target: formatSiteURL("b"), Source: "https://x.com/"},
		{Target: formatSiteURL("b"), Source: "https://y.com/"},
	}
	for start, previous := range append([]Inlink{{}}, expected[:3]...) {
		for limit := range len(expected) + 2 {
			links, err := tree.ListInlinks(t.Context(), before, previous, limit)
			require.NoError(t, err)
			end := len(expected)
			if limit > 0 {
				end = min(end, start+limit)
			}
			require.Equal(t, expected[start:end], links, "start %d, limit %d", start, limit)
		}
	}
	require.Empty(t, f.verifyIndex().Differences)
}

func TestRedirectLoopsEnd(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	snapshot := f.indexChanges(newRedirect(t, "a", "b", 1), newRedirect(t, "b", "a", 1), newRedirect(t, "entry", "a", 1), newRedirect(t, "self", "self", 1))
	require.Equal(t, &RedirectTree{Target: formatSiteURL("b"), Sources: []RedirectSource{
		{formatSiteURL("a"), formatSiteURL("b"), 1, 0}, {formatSiteURL("entry"), formatSiteURL("a"), 2, 0},
	}}, f.getRedirectTree(snapshot, "b"))
	require.Empty(t, f.getRedirectTree(snapshot, "self").Sources)
	require.Equal(t, RedirectChain{Targets: []string{formatSiteURL("a"), formatSiteURL("b"), formatSiteURL("a")}, IsLoop: true}, f.getRedirectChain(snapshot, "entry"))
	require.Equal(t, RedirectChain{Targets: []string{formatSiteURL("self")}, IsLoop: true}, f.getRedirectChain(snapshot, "self"))
}

func TestRedirectsAreTruncatedOnlyPastTheLimits(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	// The root is among its own sources, and does not count toward the limit.
	changes := []*crawl.Change{newRedirect(t, "home", "home", 1)}
	for index := range MaxRedirectHops {
		changes = append(changes, newRedirect(t, index+1, index, 1))
	}
	for index := range MaxRedirectSources {
		changes = append(changes, newRedirect(t, fmt.Sprint("old", index), "home", 1))
	}
	atLimit := f.indexChanges(changes...)
	pastLimit := f.indexChanges(newRedirect(t, MaxRedirectHops+1, MaxRedirectHops, 1), newRedirect(t, 0, "end", 1), newRedirect(t, "surplus", "home", 1))
	for snapshot, isTruncated := range map[*client.Snapshot]bool{atLimit: false, pastLimit: true} {
		for path, sourceCount := range map[string]int{"0": MaxRedirectHops, "home": MaxRedirectSources} {
			tree := f.getRedirectTree(snapshot, path)
			require.Len(t, tree.Sources, sourceCount, path)
			require.Equal(t, isTruncated, tree.IsTruncated, path)
		}
		chain := f.getRedirectChain(snapshot, MaxRedirectHops)
		require.Len(t, chain.Targets, MaxRedirectHops)
		require.Equal(t, isTruncated, chain.IsTruncated)
	}
}

func TestRedirectRowsAreVerifiedAndRepaired(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	expected := f.getRedirectTree(f.indexChanges(newRedirect(t, "a", "t", 1)), "t")
	f.writeCells(func(transaction client.ReadWriter) {
		transaction.Delete(schema.BuildRedirectKey(formatSiteURL("a"), formatSiteURL("t")))
		transaction.Set(schema.BuildRedirectKey(formatSiteURL("b"), formatSiteURL("t")), nil)
	})
	require.Equal(t, []Difference{
		{View: ViewRedirects, Row: "https://site.com/t from https://site.com/a", Expected: "present", Actual: ""},
		{View: ViewRedirects, Row: "https://site.com/t from https://site.com/b", Expected: "", Actual: "present"},
	}, f.verifyIndex().Differences)
	f.writeCells(func(transaction client.ReadWriter) {
		transaction.Set(client.Key{Table: schema.RedirectTable, Row: "malformed", Column: schema.ValueColumn}, nil)
	})
	report, err := f.index.Repair(t.Context())
	require.NoError(t, err)
	require.Empty(t, report.Differences)
	require.EqualValues(t, 3, report.RepairedCount)
	require.Equal(t, expected, f.getRedirectTree(f.takeSnapshot(), "t"))
}
