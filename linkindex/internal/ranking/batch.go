package ranking

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// batch sums updates, and computes the writes that apply them to the snapshot of reader.
type batch struct {
	writeSet
	// reader must be safe for concurrent use.
	reader   client.Reader
	resolver *domain.Resolver
	caches   [bucketCount]*cellCache

	// targets is keyed by URL, and domains by name.
	targets, domains map[string]*summaryChange
	pairs            map[domainPair]*summaryChange
	clusters         map[string]clusterChange
}

type domainPair struct{ target, source string }

func newBatch(reader client.Reader, resolver *domain.Resolver) *batch {
	return &batch{
		reader: reader, resolver: resolver, targets: map[string]*summaryChange{}, domains: map[string]*summaryChange{},
		pairs: map[domainPair]*summaryChange{}, clusters: map[string]clusterChange{},
	}
}

func (b *batch) getTargetChange(url string) *summaryChange {
	change := b.targets[url]
	if change == nil {
		change = &summaryChange{row: schema.EncodeURLKey(url), domain: getURLDomain(b.resolver, url)}
		b.targets[url] = change
	}
	return change
}

func (b *batch) getPairChange(pair domainPair) *summaryChange {
	change := b.pairs[pair]
	if change == nil {
		change = &summaryChange{row: joinParts(pair.target, pair.source), domain: pair.target}
		b.pairs[pair] = change
	}
	return change
}

func (b *batch) getDomainChange(name string) *summaryChange {
	change := b.domains[name]
	if change == nil {
		change = &summaryChange{row: name, domain: name}
		b.domains[name] = change
	}
	return change
}

func (b *batch) addLink(added link, amount int64) {
	target := b.getTargetChange(added.target)
	pair := b.getPairChange(domainPair{target.domain, added.sourceDomain})
	for _, change := range []*summaryChange{target, pair} {
		if change.fields[linkField] += amount; added.isFollowed {
			change.fields[followedField] += amount
		}
	}
	if pair.addMemberDelta(removeDomain(added.target, target.domain), amount); added.anchor != "" {
		target.addMemberDelta(added.anchor, amount)
	}
	b.addsData = b.addsData || amount > 0
}

func (b *batch) addAmount(quantity Quantity, amount int64) {
	switch key, pair := quantity.Key, (domainPair{quantity.Key, quantity.Subkey}); quantity.Kind {
	case KindAnchorLinks:
		b.getTargetChange(key).addMemberDelta(quantity.Subkey, amount)
	case KindSourceLinks:
		pair.target = getURLDomain(b.resolver, key)
		b.getPairChange(pair).addMemberDelta(removeDomain(key, pair.target), amount)
	case KindPairLinks, KindPairFollowedLinks, kindOverflowTargets:
		b.getPairChange(pair).fields[fieldByKind[quantity.Kind]] += amount
	case kindDomainReferrers:
		b.getDomainChange(key).fields[referrerField] += amount
	case kindRankedURLs:
		b.getDomainChange(key).addMemberDelta(quantity.Subkey, amount)
	default:
		b.getTargetChange(key).fields[fieldByKind[quantity.Kind]] += amount
	}
}

// fieldByKind has the kinds that are fields of a summary.
var fieldByKind = [...]int{
	KindExternalLinks: linkField, KindFollowedLinks: followedField, KindReferringDomains: referrerField, KindPageState: stateField, kindOverflowAnchors: overflowField,
	KindPairLinks: linkField, KindPairFollowedLinks: followedField, kindOverflowTargets: overflowField, kindDomainReferrers: referrerField,
}

// computeWrites fails with client.ErrTooLarge if the values exceed maxBatchBytes. Pairs change
// the summaries of targets, and both change those of domains.
func (b *batch) computeWrites(ctx context.Context) error {
	ctx = client.WithBatchReadLimit(ctx, maxBatchBytes)
	// The sizes of clusters can wait for the locks of the first stage.
	var clusterWrites writeSet
	var group errgroup.Group
	group.Go(func() error { return b.applyClusters(ctx, &clusterWrites) })
	group.Go(func() error {
		for _, apply := range []func(context.Context) error{b.applyPairs, b.applyTargets, b.applyDomains} {
			if err := cmp.Or(apply(ctx), b.checkSize()); err != nil {
				return err
			}
		}
		return nil
	})
	err := group.Wait()
	b.writes = append(b.writes, clusterWrites.writes...)
	return err
}

// countPresenceChange returns 1 if a count has become positive, -1 if it has ceased to be, and otherwise 0.
func countPresenceChange(oldCount, newCount int64) int64 {
	return min(max(newCount, 0), 1) - min(max(oldCount, 0), 1)
}

func (b *batch) applyPairs(ctx context.Context) error {
	err := b.applySummaries(ctx, &pairLayout, listChanges(b.pairs), func(pair *summaryChange, name string, delta int64) error {
		target, isValid := insertDomain(name, pair.domain)
		if !isValid {
			return &schema.MalformedRowError{Key: buildKey(PairTable, pair.row)}
		}
		b.getTargetChange(target).fields[referrerField] += delta
		return nil
	})
	for _, pair := range b.pairs {
		if delta := countPresenceChange(pair.oldFields[linkField], pair.fields[linkField]); delta != 0 {
			b.getDomainChange(pair.domain).fields[referrerField] += delta
		}
	}
	return err
}

func getTargetPosition(fields [fieldCount]int64) string {
	return buildPosition(PageState(fields[stateField]).getList(), fields[referrerField])
}

func getDomainPosition(fields [fieldCount]int64) string {
	return buildPosition(domainList, fields[referrerField])
}

func (b *batch) applyTargets(ctx context.Context) error {
	if err := b.applySummaries(ctx, &targetLayout, listChanges(b.targets), nil); err != nil {
		return err
	}
	for url, target := range b.targets {
		oldPosition, newPosition := getTargetPosition(target.oldFields), getTargetPosition(target.fields)
		if oldPosition == newPosition {
			continue
		}
		name, owner := target.domain+domainSeparator+url, b.getDomainChange(target.domain)
		b.moveIndexRow(rankTable, buildRankRow(oldPosition, name), buildRankRow(newPosition, name))
		if oldPosition != "" {
			owner.addMemberDelta(oldPosition, -1)
		}
		if newPosition != "" {
			owner.addMemberDelta(newPosition, 1)
		}
	}
	return nil
}

func (b *batch) applyDomains(ctx context.Context) error {
	err := b.applySummaries(ctx, &domainLayout, listChanges(b.domains), nil)
	for name, change := range b.domains {
		b.moveIndexRow(rankTable, buildRankRow(getDomainPosition(change.oldFields), name), buildRankRow(getDomainPosition(change.fields), name))
	}
	return err
}

func listChanges[Key comparable](changes map[Key]*summaryChange) []*summaryChange {
	list := make([]*summaryChange, 0, len(changes))
	for _, change := range changes {
		list = append(list, change)
	}
	return list
}
