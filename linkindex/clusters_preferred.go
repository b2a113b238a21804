package linkindex

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// MaxVotingMembers is the number of members, from the shortest URL on, whose declarations
// decide the preferred URL. It makes the cost independent of the size of the cluster.
const MaxVotingMembers = 32

// GetPreferredURL returns the member of a cluster that a search engine should show, or ""
// if there is no candidate. The candidates are the voting members and the members that
// those declare canonical, except for noindex pages. The most declarations win, then the
// shortest URL, then the bytewise least.
func GetPreferredURL(ctx context.Context, reader client.Reader, contentHash string) (string, error) {
	voters, err := ListClusterMembers(ctx, reader, contentHash, "", MaxVotingMembers)
	if err != nil {
		return "", err
	}
	return electPreferredURL(ctx, reader, contentHash, voters)
}

func electPreferredURL(ctx context.Context, reader client.Reader, contentHash string, voters []string) (string, error) {
	pages, err := readIndexedSummaries(ctx, reader, voters)
	if err != nil {
		return "", err
	}
	voteCounts := map[string]int{}
	var otherURLs []string
	for _, page := range pages {
		url := page.DeclaredCanonicalURL
		if voteCounts[url]++; url != "" && voteCounts[url] == 1 && !slices.Contains(voters, url) {
			otherURLs = append(otherURLs, url)
		}
	}
	otherPages, err := readIndexedSummaries(ctx, reader, otherURLs)
	var candidates []string
	for _, page := range append(pages, otherPages...) {
		if page.Kind == crawl.KindLive && page.ContentHash == contentHash && !page.Noindex {
			candidates = append(candidates, page.URL)
		}
	}
	if err != nil || len(candidates) == 0 {
		return "", err
	}
	return slices.MinFunc(candidates, func(a, b string) int {
		return cmp.Or(cmp.Compare(voteCounts[b], voteCounts[a]), cmp.Compare(len(a), len(b)), strings.Compare(a, b))
	}), nil
}

// readIndexedSummaries returns the indexed versions of urls without their links. It omits a
// version that is absent or malformed, since that contributes to no view.
func readIndexedSummaries(ctx context.Context, reader client.Reader, urls []string) (pages []*crawl.Change, _ error) {
	keys, err := schema.BuildURLKeys(schema.PageTable, urls, schema.IndexedColumn)
	if err != nil {
		return nil, err
	}
	cells, err := schema.ReadSummaryCells(ctx, reader, keys)
	var decoder schema.PageDecoder
	for index, cell := range cells {
		if cell.Exists && decoder.ReadSummary(urls[index], cell.Value) == nil {
			pages = append(pages, decoder.GetChange(urls[index]))
		}
	}
	return pages, err
}
