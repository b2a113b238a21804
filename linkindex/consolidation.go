package linkindex

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// MaxEquivalentURLs bounds the result of ListEquivalentURLs.
const MaxEquivalentURLs = 1000

// ListEquivalentURLs returns the other URLs from which redirects lead to url, and then the other
// members of its cluster. reader must be safe for concurrent use.
func (x *Index) ListEquivalentURLs(ctx context.Context, reader client.Reader, url string) (urls []string, isTruncated bool, _ error) {
	tree, err := x.GetUnblockedRedirectTree(ctx, reader, url)
	if err != nil {
		return nil, false, err
	}
	var members []string
	pages, err := GetPageSummaries(ctx, reader, []string{url})
	if err == nil && pages[0].Indexed != nil && pages[0].Indexed.Kind == crawl.KindLive && pages[0].Indexed.ContentHash != "" {
		members, err = ListClusterMembers(ctx, reader, pages[0].Indexed.ContentHash, "", MaxEquivalentURLs+2)
	}
	urls = append(tree.ListSourceURLs(), slices.DeleteFunc(members, func(member string) bool { return member == url })...)
	return urls[:min(len(urls), MaxEquivalentURLs)], tree.IsTruncated || len(urls) > MaxEquivalentURLs, err
}

// SumFeatures returns the sums of the features and of the inlink counts of target and otherURLs.
// So a domain counts once for each of the URLs to which it links, and an anchor only where it is
// among the first MaxAnchors.
func SumFeatures(ctx context.Context, reader client.Reader, target string, otherURLs []string) (sum Features, inlinkCount int64, _ error) {
	urls := append([]string{target}, otherURLs...)
	// The first read selects the snapshot of a View, which would repeat a concurrent one.
	parts, err := GetFeatures(ctx, reader, urls)
	if err != nil {
		return Features{}, 0, err
	}
	counts, err := CountInlinks(ctx, reader, urls)
	if err != nil {
		return Features{}, 0, err
	}
	if len(otherURLs) == 0 {
		return parts[0], counts[0], nil
	}
	linksByText := map[string]int64{}
	for index, part := range parts {
		inlinkCount += counts[index]
		sum.ExternalInlinks += part.ExternalInlinks
		sum.FollowedExternalInlinks += part.FollowedExternalInlinks
		sum.ReferringDomains += part.ReferringDomains
		for _, anchor := range part.Anchors {
			linksByText[anchor.Text] += anchor.Links
		}
	}
	for text, linkCount := range linksByText {
		sum.Anchors = append(sum.Anchors, Anchor{Text: text, Links: linkCount})
	}
	slices.SortFunc(sum.Anchors, func(first, second Anchor) int {
		return cmp.Or(cmp.Compare(second.Links, first.Links), strings.Compare(first.Text, second.Text))
	})
	sum.Target, sum.Anchors = target, slices.Clone(sum.Anchors[:min(len(sum.Anchors), MaxAnchors)])
	return sum, inlinkCount, nil
}
