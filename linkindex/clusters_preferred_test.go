package linkindex

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
)

func TestPreferredURL(t *testing.T) {
	var changes []*crawl.Change
	addMember := func(contentHash, path, canonicalPath string, isNoindex bool) {
		changes = append(changes, parseChange(t, formatSiteURL(contentHash+"/"+path), 1,
			fmt.Sprintf(`"links":[],"content_hash":%q,"declared_canonical_url":%q,"noindex":%t`, contentHash, canonicalPath, isNoindex)))
	}
	addMember("print", "p", "article", true)
	addMember("print", "article", "article", false)
	addMember("majority", "a", "a", false)
	addMember("majority", "b", "long", false)
	addMember("majority", "long", "long", false)
	addMember("foreign", "b", "/print/article", false)
	addMember("foreign", "aa", "/absent", false)
	addMember("excluded", "a", "a", true)
	addMember("excluded", "b", "a", false)
	addMember("none", "a", "", true)
	addMember("large", "not-voting", "", false)
	for index := range MaxVotingMembers {
		addMember("large", fmt.Sprint(index), "not-voting", false)
	}
	f := newFixture(t)
	f.startWorker()
	snapshot := f.indexChanges(changes...)
	scannedURLs := map[string]string{}
	for _, cluster := range f.readViews(snapshot).clusters {
		scannedURLs[cluster.ContentHash] = cluster.PreferredURL
	}
	for contentHash, expectedPath := range map[string]string{"print": "article", "majority": "long", "foreign": "b", "excluded": "b", "none": "", "absent": "", "large": "not-voting"} {
		url, err := GetPreferredURL(t.Context(), snapshot, contentHash)
		require.NoError(t, err)
		require.Equal(t, expectedPath, strings.TrimPrefix(url, formatSiteURL(contentHash+"/")), contentHash)
		require.Equal(t, url, scannedURLs[contentHash])
	}
}

func TestDeclarationsAreStoredAndBreakTies(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	page := parseChange(t, formatSiteURL("a"), 1, `"links":[]`)
	page.ContentHash, page.Links = strings.Repeat("h", crawl.MaxContentHashBytes), buildLinks(200, "a", 60, 10)
	for _, addDeclaration := range []func(){
		func() {},
		func() { page.Metadata = strings.Repeat("m", crawl.MaxMetadataBytes) },
		func() { page.DeclaredCanonicalURL = page.URL },
		func() { page.DeclaredCanonicalURL += strings.Repeat("c", crawl.MaxURLBytes-len(page.URL)) },
		func() { page.Noindex = true },
	} {
		addDeclaration()
		snapshot := f.indexChanges(page)
		require.Equal(t, []*crawl.Change{page}, f.readViews(snapshot).pages)
		summaries, err := GetPageSummaries(t.Context(), prefixOnlyReader{snapshot, t}, []string{page.URL})
		require.NoError(t, err)
		summaries[0].Indexed.Links = page.Links
		require.Equal(t, Page{Indexed: page, LinkCount: len(page.Links)}, summaries[0])
	}
	require.Empty(t, f.verifyIndex().Differences)
}

func TestFeedReportsEachChangeOfThePreferredURL(t *testing.T) {
	runBlockTest(t, func(t *testing.T, f *fixture) {
		f.startWorker()
		since, fetchSecond := f.takeSnapshot(), int64(0)
		actual := f.copyViews(since, acceptAll, acceptAll)
		for _, step := range []struct {
			path         string
			versions     []string
			expectedPath string
		}{
			{"a", []string{`"content_hash":"h"`}, "a"},
			{"a", []string{`"content_hash":"h","noindex":true`}, ""},
			{"bb", []string{`"content_hash":"h"`}, "bb"},
			{"a", []string{`"content_hash":"h"`}, "a"},
			{"a", []string{`"content_hash":"h","declared_canonical_url":"bb"`}, "bb"},
			{"a", []string{`"content_hash":"h","declared_canonical_url":"a"`}, "a"},
			{"a", []string{`"content_hash":"other"`, `"content_hash":"h","noindex":true`}, "bb"},
		} {
			until := since
			for _, fields := range step.versions {
				fetchSecond++
				until = f.indexChanges(parseChange(t, formatSiteURL(step.path), fetchSecond, `"links":[],`+fields))
			}
			actual.applyChanges(f, since, until, ChangeQuery{})
			require.Equal(t, step.expectedPath, strings.TrimPrefix(actual.clusters["h"].PreferredURL, formatSiteURL("")), "after %v", step.versions)
			require.Equal(t, f.copyViews(until, acceptAll, acceptAll), actual)
			since = until
		}
		require.Empty(t, f.verifyIndex().Differences)
	})
}
