package ranking

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// candidateBatchSize bounds the items that a query reads at once.
const candidateBatchSize = 2048

// RankedItem is a name with its score, such as a content hash with the size of its cluster.
type RankedItem struct {
	Name  string
	Score int64
}

// URLSelection restricts a list of URLs. The zero value selects all.
type URLSelection struct {
	// Domain, unless it is empty, is a registrable domain.
	Domain string
	// States, unless it is empty, has the selected states.
	States []PageState
}

// ListTopURLs returns the limit targets with the most referring domains, with ties by domain and
// then by URL. reader must be safe for concurrent use.
func ListTopURLs(ctx context.Context, reader client.Reader, selection URLSelection, limit int) ([]Features, error) {
	var prefixes []string
	for _, state := range []PageState{PageAbsent, PageFetched, PageGone} {
		if len(selection.States) == 0 || slices.Contains(selection.States, state) {
			prefixes = append(prefixes, string(state.getList()))
		}
	}
	if selection.Domain != "" {
		var err error
		if prefixes, err = listDomainPrefixes(ctx, reader, selection.Domain, prefixes, limit); err != nil {
			return nil, err
		}
	}
	return listTop(ctx, reader, prefixes, limit, func(features Features) int64 { return features.ReferringDomains }, func(names []string) ([]Features, error) {
		urls := make([]string, len(names))
		for index, name := range names {
			_, urls[index], _ = strings.Cut(name, domainSeparator)
		}
		return GetFeatures(ctx, reader, urls)
	})
}

// listDomainPrefixes returns the prefixes of the rows, in lists, of the first limit URLs of a domain.
func listDomainPrefixes(ctx context.Context, reader client.Reader, domainName string, lists []string, limit int) (prefixes []string, _ error) {
	cell, err := reader.Get(ctx, buildKey(domainTable, domainName))
	if err != nil {
		return nil, err
	}
	stored, err := decodeSummary(cell, nil)
	positions := slices.DeleteFunc(stored.members, func(m member) bool { return len(m.name) != positionBytes || !slices.Contains(lists, m.name[:1]) })
	slices.SortFunc(positions, func(first, second member) int { return compareRankRows(first.name, second.name) })
	urlCount := int64(0)
	for index, position := range positions {
		if urlCount >= int64(limit) && index > 0 && getTier(position.name) != getTier(positions[index-1].name) {
			break
		}
		prefixes, urlCount = append(prefixes, position.name+domainName+domainSeparator), urlCount+position.count
	}
	return prefixes, err
}

// RankedDomain is the summary of a domain with the number of its referring domains.
type RankedDomain struct {
	schema.DomainSummary
	ReferringDomains int64
}

// ListTopDomains returns the limit domains with the most referring domains, with ties by name.
// reader must be safe for concurrent use.
func ListTopDomains(ctx context.Context, reader client.Reader, limit int) ([]RankedDomain, error) {
	return listTop(ctx, reader, []string{string(domainList)}, limit, func(ranked RankedDomain) int64 { return ranked.ReferringDomains }, func(names []string) ([]RankedDomain, error) {
		var counts []int64
		var group errgroup.Group
		group.Go(func() (err error) {
			counts, err = CountReferringDomains(ctx, reader, names)
			return err
		})
		summaries, err := schema.ReadDomainSummaries(ctx, reader, names)
		if err = cmp.Or(err, group.Wait()); err != nil {
			return nil, err
		}
		domains := make([]RankedDomain, len(names))
		for index, summary := range summaries {
			domains[index] = RankedDomain{summary, counts[index]}
		}
		return domains, nil
	})
}

// ListTopClusters returns the limit largest clusters, with ties by content hash.
func ListTopClusters(ctx context.Context, reader client.Reader, limit int) ([]RankedItem, error) {
	clusters, err := listTop(ctx, reader, []string{string(clusterList)}, limit, func(item RankedItem) int64 { return item.Score }, func(contentHashes []string) ([]RankedItem, error) {
		sizes, err := schema.ReadClusterSizes(ctx, reader, contentHashes)
		items := make([]RankedItem, len(sizes))
		for index, size := range sizes {
			items[index] = RankedItem{contentHashes[index], size}
		}
		return items, err
	})
	// The sizes are those of the first stage, which the ranked list follows with a lag.
	if clusters = slices.DeleteFunc(clusters, func(cluster RankedItem) bool { return cluster.Score <= 0 }); err != nil || len(clusters) == limit {
		return clusters, err
	}
	for cluster, err := range schema.DecodeRows(reader.ScanCounters(ctx, client.Range{Table: schema.ClusterSizeTable, Limit: limit}), schema.DecodeSizeCounter) {
		if err != nil {
			return nil, err
		}
		clusters = append(clusters, RankedItem{cluster.ContentHash, cluster.Size})
	}
	slices.SortFunc(clusters, compareRankedItems)
	clusters = slices.Compact(clusters)
	return clusters[:min(len(clusters), limit)], nil
}

func compareRankedItems(first, second RankedItem) int {
	return cmp.Or(cmp.Compare(second.Score, first.Score), strings.Compare(first.Name, second.Name))
}

// listTop returns the first limit items of the rows with any of prefixes, by their exact scores.
func listTop[Item any](ctx context.Context, reader client.Reader, prefixes []string, limit int, getScore func(Item) int64, readItems func(names []string) ([]Item, error)) ([]Item, error) {
	names, err := listCandidates(ctx, reader, prefixes, limit)
	if err != nil {
		return nil, err
	}
	type candidate struct {
		RankedItem
		item Item
	}
	var best []candidate
	for batch := range slices.Chunk(names, candidateBatchSize) {
		items, err := readItems(batch)
		if err != nil {
			return nil, err
		}
		for index, item := range items {
			best = append(best, candidate{RankedItem{batch[index], getScore(item)}, item})
		}
		slices.SortFunc(best, func(first, second candidate) int { return compareRankedItems(first.RankedItem, second.RankedItem) })
		best = best[:min(len(best), limit)]
	}
	items := make([]Item, len(best))
	for index, found := range best {
		items[index] = found.item
	}
	return items, nil
}

// compareRankRows orders the rows of different lists together.
func compareRankRows(first, second string) int { return strings.Compare(first[1:], second[1:]) }

// listCandidates returns the names in the first limit rows with any of prefixes, and in the rest
// of the last row's tier if that has several scores.
func listCandidates(ctx context.Context, reader client.Reader, prefixes []string, limit int) ([]string, error) {
	if limit <= 0 {
		return nil, nil
	}
	lists := make([][]string, len(prefixes))
	var group errgroup.Group
	group.SetLimit(scanParallelism)
	for index, prefix := range prefixes {
		group.Go(func() (err error) {
			lists[index], err = scanCandidates(ctx, reader, prefix, limit)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	rows := slices.Concat(lists...)
	slices.SortFunc(rows, compareRankRows)
	rows = rows[:countCandidates(rows, limit)]
	for index, row := range rows {
		rows[index] = row[positionBytes:]
	}
	return rows, nil
}

func countCandidates(rows []string, limit int) int {
	rowCount := min(len(rows), limit)
	for rowCount < len(rows) && getTier(rows[rowCount]) >= max(getTier(rows[limit-1]), minInexactTier) {
		rowCount++
	}
	return rowCount
}

// scanCandidates returns the first rows with prefix, up to one that is no candidate.
func scanCandidates(ctx context.Context, reader client.Reader, prefix string, limit int) (found []string, _ error) {
	rows := client.NewPrefixRange(rankTable, prefix)
	for rows.Column, rows.Limit = schema.ValueColumn, limit+limit/4+4; ; rows.Limit *= 2 {
		expectedCount := len(found) + rows.Limit
		for cell, err := range reader.Scan(ctx, rows) {
			if err == nil && len(cell.Row) < positionBytes {
				err = &schema.MalformedRowError{Key: cell.Key}
			}
			if err != nil {
				return nil, err
			}
			found = append(found, cell.Row)
		}
		if len(found) < expectedCount || countCandidates(found, limit) < len(found) {
			return found, nil
		}
		rows.Start = found[len(found)-1] + "\x00"
	}
}
