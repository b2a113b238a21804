package linkindex

import (
	"cmp"
	"context"
	"iter"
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
	cluster := Cluster{ContentHash: contentHash}
	err = electPreferredURLs(ctx, reader, []election{{&cluster, voters}})
	return cluster.PreferredURL, err
}

// maxVotersPerRead keeps a read of the largest page summaries at a few megabytes.
const maxVotersPerRead = 512

// election is a cluster with its voting members.
type election struct {
	cluster *Cluster
	voters  []string
}

// electPreferredURLs sets the PreferredURL of the cluster of each of elections, with two reads.
func electPreferredURLs(ctx context.Context, reader client.Reader, elections []election) error {
	var voters, declaredURLs []string
	for _, e := range elections {
		voters = append(voters, e.voters...)
	}
	pagesByURL := make(map[string]*crawl.Change, len(voters))
	if err := readIndexedSummaries(ctx, reader, voters, pagesByURL); err != nil {
		return err
	}
	for _, e := range elections {
		// In a smaller cluster, every member is a voter.
		if len(e.voters) < MaxVotingMembers {
			continue
		}
		for _, voter := range e.voters {
			if page := pagesByURL[voter]; page != nil && page.DeclaredCanonicalURL != "" && pagesByURL[page.DeclaredCanonicalURL] == nil {
				declaredURLs = append(declaredURLs, page.DeclaredCanonicalURL)
			}
		}
	}
	if err := readIndexedSummaries(ctx, reader, slices.Compact(declaredURLs), pagesByURL); err != nil {
		return err
	}
	for _, e := range elections {
		e.cluster.PreferredURL = e.selectWinner(pagesByURL)
	}
	return nil
}

func (e election) selectWinner(pagesByURL map[string]*crawl.Change) string {
	voteCounts, candidates := map[string]int{}, slices.Clone(e.voters)
	for _, voter := range e.voters {
		if page := pagesByURL[voter]; page != nil && page.DeclaredCanonicalURL != "" {
			voteCounts[page.DeclaredCanonicalURL]++
			candidates = append(candidates, page.DeclaredCanonicalURL)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(url string) bool {
		page := pagesByURL[url]
		return page == nil || page.Kind != crawl.KindLive || page.ContentHash != e.cluster.ContentHash || page.Noindex
	})
	if len(candidates) == 0 {
		return ""
	}
	return slices.MinFunc(candidates, func(a, b string) int {
		return cmp.Or(cmp.Compare(voteCounts[b], voteCounts[a]), cmp.Compare(len(a), len(b)), strings.Compare(a, b))
	})
}

// runElections yields the cluster of each of elections with its preferred URL. Any error ends the sequence.
func runElections(ctx context.Context, reader client.Reader, elections iter.Seq2[election, error]) iter.Seq2[Cluster, error] {
	return func(yield func(Cluster, error) bool) {
		var batch []election
		voterCount := 0
		flushBatch := func(scanError error) bool {
			err := electPreferredURLs(ctx, reader, batch)
			for index := 0; index < len(batch) && err == nil; index++ {
				if !yield(*batch[index].cluster, nil) {
					return false
				}
			}
			if err = cmp.Or(err, scanError); err != nil {
				yield(Cluster{}, err)
			}
			batch, voterCount = batch[:0], 0
			return err == nil
		}
		for e, err := range elections {
			if err == nil {
				batch, voterCount = append(batch, e), voterCount+len(e.voters)
			}
			if (err != nil || voterCount >= maxVotersPerRead) && !flushBatch(err) {
				return
			}
		}
		flushBatch(nil)
	}
}

// readIndexedSummaries adds the indexed versions of urls, without their links, to pagesByURL. It
// omits a version that is absent or malformed, since that contributes to no view.
func readIndexedSummaries(ctx context.Context, reader client.Reader, urls []string, pagesByURL map[string]*crawl.Change) error {
	// The row of an extra member, which a repair deletes, need not have a URL.
	urls = slices.DeleteFunc(urls, func(url string) bool { return !schema.IsValidURL(url) })
	keys, err := schema.BuildURLKeys(schema.PageTable, urls, schema.IndexedColumn)
	if err != nil {
		return err
	}
	cells, err := schema.ReadSummaryCells(ctx, reader, keys)
	var decoder schema.PageDecoder
	for index, cell := range cells {
		if cell.Exists && decoder.ReadSummary(urls[index], cell.Value) == nil {
			pagesByURL[urls[index]] = decoder.GetChange(urls[index])
		}
	}
	return err
}
