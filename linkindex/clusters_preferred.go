package linkindex

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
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
	pages, err := GetPageSummaries(ctx, reader, voters)
	if err != nil {
		return "", err
	}
	voteCounts := map[string]int{}
	var otherURLs []string
	for _, page := range pages {
		if page.Indexed == nil || page.Indexed.DeclaredCanonicalURL == "" {
			continue
		}
		url := page.Indexed.DeclaredCanonicalURL
		if voteCounts[url]++; voteCounts[url] == 1 && !slices.Contains(voters, url) {
			otherURLs = append(otherURLs, url)
		}
	}
	otherPages, err := GetPageSummaries(ctx, reader, otherURLs)
	var candidates []string
	for _, page := range append(pages, otherPages...) {
		if version := page.Indexed; version != nil && version.Kind == crawl.KindLive && version.ContentHash == contentHash && !version.Noindex {
			candidates = append(candidates, version.URL)
		}
	}
	if err != nil || len(candidates) == 0 {
		return "", err
	}
	return slices.MinFunc(candidates, func(a, b string) int {
		return cmp.Or(cmp.Compare(voteCounts[b], voteCounts[a]), cmp.Compare(len(a), len(b)), strings.Compare(a, b))
	}), nil
}
