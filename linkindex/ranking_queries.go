package linkindex

import (
	"cmp"
	"context"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// The functions of this file need a snapshot in RankingComplete, and a reader that is safe for concurrent use.

type (
	// Features has the ExternalInlinks, FollowedExternalInlinks, ReferringDomains and Anchors of a Target.
	Features = ranking.Features
	// Anchor is the Text of some external Links.
	Anchor = ranking.Anchor
	// DomainLink has the Links and FollowedLinks from SourceDomain to TargetDomain.
	DomainLink = ranking.DomainLink
	// URLSelection restricts ListTopURLs to a Domain, or to some States.
	URLSelection = ranking.URLSelection
	// PageState classifies a URL by its indexed version.
	PageState = ranking.PageState
)

// The values of PageState: never indexed, deleted for the reason crawl.DeletionGone, and any other.
const (
	PageAbsent  = ranking.PageAbsent
	PageGone    = ranking.PageGone
	PageFetched = ranking.PageFetched
)

const (
	// MaxAnchors bounds Features.Anchors.
	MaxAnchors = ranking.MaxAnchors
	// clusterParallelism bounds the concurrent scans of ListTopClusters.
	clusterParallelism = 64
)

// RankedDomain is a DomainSummary with the number of other domains that link to it.
type RankedDomain struct {
	DomainSummary
	// ReferringDomains is nil unless the snapshot is in RankingComplete.
	ReferringDomains *int64
}

// GetFeatures returns the features of each of targets, normalized URLs. It reads one cell for each.
func GetFeatures(ctx context.Context, reader client.Reader, targets []string) ([]Features, error) {
	return ranking.GetFeatures(ctx, reader, targets)
}

// ListReferrers returns up to limit of the domains that link to targetDomain, in byte order. If
// afterDomain is not empty, the list starts after it. A limit of zero means all.
func ListReferrers(ctx context.Context, reader client.Reader, targetDomain, afterDomain string, limit int) ([]DomainLink, error) {
	return ranking.ListReferrers(ctx, reader, targetDomain, afterDomain, limit)
}

// ListTopURLs returns the limit targets with the most referring domains, with ties by domain and then by URL.
func ListTopURLs(ctx context.Context, reader client.Reader, selection URLSelection, limit int) ([]Features, error) {
	return ranking.ListTopURLs(ctx, reader, selection, limit)
}

// ListTopDomains returns the limit domains with the most referring domains, with ties by name.
func ListTopDomains(ctx context.Context, reader client.Reader, limit int) ([]RankedDomain, error) {
	items, err := ranking.ListTopDomains(ctx, reader, limit)
	domains := make([]RankedDomain, len(items))
	for index := range items {
		domains[index] = RankedDomain{items[index].DomainSummary, &items[index].ReferringDomains}
	}
	return domains, err
}

// ListTopClusters returns the limit largest clusters, with ties by content hash.
func ListTopClusters(ctx context.Context, reader client.Reader, limit int) ([]Cluster, error) {
	items, err := ranking.ListTopClusters(ctx, reader, limit)
	if err != nil {
		return nil, err
	}
	clusters := make([]Cluster, len(items))
	var group errgroup.Group
	group.SetLimit(clusterParallelism)
	for index, item := range items {
		clusters[index] = Cluster{ContentHash: item.Name, Size: item.Score}
		group.Go(func() error {
			voters, err := ListClusterMembers(ctx, reader, item.Name, "", MaxVotingMembers)
			if err != nil || len(voters) == 0 {
				return err
			}
			clusters[index].CanonicalURL = voters[0]
			return electPreferredURLs(ctx, reader, []election{{&clusters[index], voters}})
		})
	}
	return clusters, group.Wait()
}

// RankDomains adds the referring domains to summaries, if hasRankingViews is set.
func RankDomains(ctx context.Context, reader client.Reader, summaries []DomainSummary, hasRankingViews bool) ([]RankedDomain, error) {
	domains, names := make([]RankedDomain, len(summaries)), make([]string, len(summaries))
	for index, summary := range summaries {
		domains[index].DomainSummary, names[index] = summary, summary.Domain
	}
	if !hasRankingViews {
		return domains, nil
	}
	counts, err := ranking.CountReferringDomains(ctx, reader, names)
	for index := range counts {
		domains[index].ReferringDomains = &counts[index]
	}
	return domains, err
}

// The bulk scans of the ranking views. RankedDomainScan works in every phase.
var (
	FeatureScan      = BulkScan[Features]{ranking.TargetTable, scanFeatureRange, func(features Features) string { return features.Target }}
	DomainLinkScan   = BulkScan[DomainLink]{ranking.PairTable, scanDomainLinkRange, nil}
	RankedDomainScan = BulkScan[RankedDomain]{schema.DomainTable, scanRankedDomainRange, nil}
)

func scanFeatureRange(ctx context.Context, snapshot *client.Snapshot, rows client.Range) iter.Seq2[Features, error] {
	return scanRankingCells(ctx, snapshot, rows, ranking.DecodeFeatures, func(features Features) bool { return features.ExternalInlinks > 0 })
}

func scanDomainLinkRange(ctx context.Context, snapshot *client.Snapshot, rows client.Range) iter.Seq2[DomainLink, error] {
	return scanRankingCells(ctx, snapshot, rows, ranking.DecodeDomainLink, func(link DomainLink) bool { return link.Links > 0 })
}

func scanRankingCells[Row any](ctx context.Context, snapshot *client.Snapshot, rows client.Range, decode func(client.Cell) (Row, error), isInView func(Row) bool) iter.Seq2[Row, error] {
	rows.Column = schema.ValueColumn
	return selectRows(decodeEntries(ctx, snapshot, rows, client.Cells, func(entry *client.Entry) (Row, error) {
		return decode(client.Cell{Key: entry.GetKey(), Value: entry.Value, Exists: true})
	}), isInView)
}

func scanRankedDomainRange(ctx context.Context, snapshot *client.Snapshot, rows client.Range) iter.Seq2[RankedDomain, error] {
	return func(yield func(RankedDomain, error) bool) {
		switch state, err := ranking.ReadState(ctx, snapshot); {
		case err != nil:
			yield(RankedDomain{}, err)
		case state.Phase != RankingComplete:
			scanDomainRange(ctx, snapshot, rows)(func(summary DomainSummary, err error) bool { return yield(RankedDomain{DomainSummary: summary}, err) })
		default:
			referrerRows := rows
			referrerRows.Table = ranking.ReferrerCountTable
			counts := scanRankingCells(ctx, snapshot, referrerRows, ranking.DecodeReferrerCount, func(count ReferrerCount) bool { return count.ReferringDomains != 0 })
			joinReferrerCounts(scanDomainRange(ctx, snapshot, rows), counts)(yield)
		}
	}
}

// joinReferrerCounts yields each domain that either scan has. Until the second stage has applied the
// removal of its last link, a domain can have referring domains and no summary.
func joinReferrerCounts(
	summaries iter.Seq2[DomainSummary, error], counts iter.Seq2[ReferrerCount, error],
) iter.Seq2[RankedDomain, error] {
	return func(yield func(RankedDomain, error) bool) {
		getNextSummary, stopSummaries := iter.Pull2(summaries)
		defer stopSummaries()
		getNextCount, stopCounts := iter.Pull2(counts)
		defer stopCounts()
		summary, summaryErr, hasSummary := getNextSummary()
		count, countErr, hasCount := getNextCount()
		for hasSummary || hasCount {
			if err := cmp.Or(summaryErr, countErr); err != nil {
				yield(RankedDomain{}, err)
				return
			}
			usesSummary, usesCount := hasSummary && (!hasCount || summary.Domain <= count.Domain), hasCount && (!hasSummary || count.Domain <= summary.Domain)
			joined := RankedDomain{ReferringDomains: new(int64)}
			if usesCount {
				joined.Domain, *joined.ReferringDomains = count.Domain, count.ReferringDomains
				count, countErr, hasCount = getNextCount()
			}
			if usesSummary {
				joined.DomainSummary = summary
				summary, summaryErr, hasSummary = getNextSummary()
			}
			if !yield(joined, nil) {
				return
			}
		}
	}
}
