package ranking

import (
	"cmp"
	"context"
	"sync/atomic"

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

	// targets is keyed by URL, and the others by row.
	targets, pairs, domains changeSet
	clusters                map[string]clusterChange
	// memberDeltas has a linked list for each summaryChange.
	memberDeltas []memberDelta
	arena        arena
	scratch      summaryScratch
}

// changeSet has the changes of one table.
type changeSet struct {
	byName map[string]*summaryChange
	// changes has unused ones beyond its length.
	changes   []*summaryChange
	summaries cachedRead
}

// changeChunkLength is the number of changes in one allocation.
const changeChunkLength = 128

func (s *changeSet) addChange(name string) *summaryChange {
	length := len(s.changes)
	if length == cap(s.changes) || s.changes[:length+1][length] == nil {
		chunk := make([]summaryChange, changeChunkLength)
		for index := range chunk {
			s.changes = append(s.changes, &chunk[index])
		}
	}
	s.changes = s.changes[:length+1]
	s.byName[name] = s.changes[length]
	return s.changes[length]
}

func (b *batch) listChangeSets() []*changeSet { return []*changeSet{&b.targets, &b.pairs, &b.domains} }

func newBatch(reader client.Reader, resolver *domain.Resolver) *batch {
	b := &batch{writeSet: writeSet{maxByteCount: maxBatchBytes}, reader: reader, resolver: resolver, clusters: map[string]clusterChange{}}
	for _, set := range b.listChangeSets() {
		set.byName = map[string]*summaryChange{}
	}
	return b
}

// batchPool has the memory of finished batches. Runs are so rare that a sync.Pool would be empty.
type batchPool struct {
	idleBatches [bucketCount / maxRunBuckets]atomic.Pointer[batch]
}

func (p *batchPool) acquireBatch(reader client.Reader, resolver *domain.Resolver) *batch {
	for index := range p.idleBatches {
		if b := p.idleBatches[index].Swap(nil); b != nil {
			b.reader, b.resolver = reader, resolver
			return b
		}
	}
	return newBatch(reader, resolver)
}

// releaseBatch ends the use of b, and of its writes and errors. The pool keeps about maxPoolBytes at most.
func (p *batchPool) releaseBatch(b *batch, maxPoolBytes int) {
	const bytesPerItem = 160
	itemCount := len(b.writes) + len(b.memberDeltas) + len(b.clusters)
	if cap(b.arena.chunk)+bytesPerItem*itemCount > maxPoolBytes/len(p.idleBatches) {
		return
	}
	b.reset()
	for index := range p.idleBatches {
		if p.idleBatches[index].CompareAndSwap(nil, b) {
			return
		}
	}
}

func (b *batch) reset() {
	for _, set := range b.listChangeSets() {
		for _, change := range set.changes {
			*change = summaryChange{}
		}
		clear(set.byName)
		set.changes = set.changes[:0]
		set.summaries.reset()
	}
	clear(b.clusters)
	clear(b.caches[:])
	b.reader, b.writeSet, b.memberDeltas = nil, writeSet{writes: clearItems(b.writes), maxByteCount: maxBatchBytes}, clearItems(b.memberDeltas)
	b.arena.chunk, b.scratch = b.arena.chunk[:0], summaryScratch{}
}

func (b *batch) getTargetChange(url string) *summaryChange {
	change := b.targets.byName[url]
	if change == nil {
		change = b.targets.addChange(url)
		change.url, change.row, change.domain = url, schema.EncodeURLKey(url), getURLDomain(b.resolver, url)
		change.cache = b.caches[getBucket(change.domain)]
	}
	return change
}

func (b *batch) getChange(set *changeSet, row, targetDomain string) *summaryChange {
	change := set.byName[row]
	if change == nil {
		change = set.addChange(row)
		change.row, change.domain, change.cache = row, targetDomain, b.caches[getBucket(targetDomain)]
	}
	return change
}

func (b *batch) getPairChange(targetDomain, sourceDomain string) *summaryChange {
	return b.getChange(&b.pairs, b.arena.joinParts(targetDomain, sourceDomain), targetDomain)
}

func (b *batch) getDomainChange(name string) *summaryChange {
	return b.getChange(&b.domains, name, name)
}

func (b *batch) addMemberDelta(change *summaryChange, delta memberDelta) {
	delta.previous, change.lastDelta = change.lastDelta, int32(len(b.memberDeltas)+1)
	b.memberDeltas = append(b.memberDeltas, delta)
}

// addSourceLinks adds amount to the links from sourceDomain to target, and returns their pair.
func (b *batch) addSourceLinks(target *summaryChange, sourceDomain string, amount int64) (pair *summaryChange) {
	pair = b.getPairChange(target.domain, sourceDomain)
	b.addMemberDelta(pair, memberDelta{name: b.arena.removeDomain(target.url, target.domain), amount: amount, target: target})
	return pair
}

func (b *batch) addLink(added link, amount int64) {
	target := b.getTargetChange(added.target)
	for _, change := range []*summaryChange{target, b.addSourceLinks(target, added.sourceDomain, amount)} {
		if change.fields[linkField] += amount; added.isFollowed {
			change.fields[followedField] += amount
		}
	}
	if added.anchor != "" {
		b.addMemberDelta(target, memberDelta{name: added.anchor, amount: amount})
	}
	b.addsData = b.addsData || amount > 0
}

func (b *batch) addAmount(quantity Quantity, amount int64) {
	switch key, subkey := quantity.Key, quantity.Subkey; quantity.Kind {
	case KindAnchorLinks:
		b.addMemberDelta(b.getTargetChange(key), memberDelta{name: subkey, amount: amount})
	case KindSourceLinks:
		b.addSourceLinks(b.getTargetChange(key), subkey, amount)
	case KindPairLinks, KindPairFollowedLinks, kindOverflowTargets:
		b.getPairChange(key, subkey).fields[fieldByKind[quantity.Kind]] += amount
	case kindDomainReferrers:
		b.getDomainChange(key).fields[referrerField] += amount
	case kindRankedURLs:
		b.addMemberDelta(b.getDomainChange(key), memberDelta{name: subkey, amount: amount})
	default:
		b.getTargetChange(key).fields[fieldByKind[quantity.Kind]] += amount
	}
}

// fieldByKind has the kinds that are fields of a summary.
var fieldByKind = [...]int{
	KindExternalLinks: linkField, KindFollowedLinks: followedField, KindReferringDomains: referrerField, KindPageState: stateField, kindOverflowAnchors: overflowField,
	KindPairLinks: linkField, KindPairFollowedLinks: followedField, kindOverflowTargets: overflowField, kindDomainReferrers: referrerField,
}

// computeWrites fails with client.ErrTooLarge if the values exceed b.maxByteCount. Pairs change
// the summaries of targets, and both change those of domains.
func (b *batch) computeWrites(ctx context.Context) error {
	ctx = client.WithBatchReadLimit(ctx, int64(b.maxByteCount))
	// The sizes of clusters can wait for the locks of the first stage.
	var clusterWrites writeSet
	var group errgroup.Group
	group.Go(func() error { return b.applyClusters(ctx, &clusterWrites) })
	group.Go(func() error {
		for _, apply := range []func(context.Context) error{b.readPairsAndTargets, b.applyPairs, b.applyTargets, b.applyDomains} {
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

// readPairsAndTargets reads both at once, since applying the pairs adds no target.
func (b *batch) readPairsAndTargets(ctx context.Context) error {
	var group errgroup.Group
	group.Go(func() error { return b.targets.readSummaries(ctx, b.reader, &targetLayout) })
	return cmp.Or(b.pairs.readSummaries(ctx, b.reader, &pairLayout), group.Wait())
}

func (b *batch) applyPairs(ctx context.Context) error {
	return b.applySummaries(ctx, &pairLayout, &b.pairs, func(pair *summaryEdit) {
		if delta := countPresenceChange(pair.oldFields[linkField], pair.fields[linkField]); delta != 0 {
			b.getDomainChange(pair.domain).fields[referrerField] += delta
		}
	})
}

func getTargetPosition(fields [fieldCount]int64) string {
	return buildPosition(PageState(fields[stateField]).getList(), fields[referrerField])
}

func getDomainPosition(fields [fieldCount]int64) string {
	return buildPosition(domainList, fields[referrerField])
}

func (b *batch) applyTargets(ctx context.Context) error {
	return b.applySummaries(ctx, &targetLayout, &b.targets, func(target *summaryEdit) {
		oldPosition, newPosition := getTargetPosition(target.oldFields), getTargetPosition(target.fields)
		if oldPosition == newPosition {
			return
		}
		b.moveIndexRow(rankTable, b.arena.buildURLRankRow(oldPosition, target.domain, target.url), b.arena.buildURLRankRow(newPosition, target.domain, target.url))
		owner := b.getDomainChange(target.domain)
		if oldPosition != "" {
			b.addMemberDelta(owner, memberDelta{name: oldPosition, amount: -1})
		}
		if newPosition != "" {
			b.addMemberDelta(owner, memberDelta{name: newPosition, amount: 1})
		}
	})
}

func (b *batch) applyDomains(ctx context.Context) error {
	if err := b.domains.readSummaries(ctx, b.reader, &domainLayout); err != nil {
		return err
	}
	return b.applySummaries(ctx, &domainLayout, &b.domains, func(edit *summaryEdit) {
		if oldPosition, newPosition := getDomainPosition(edit.oldFields), getDomainPosition(edit.fields); oldPosition != newPosition {
			b.moveIndexRow(rankTable, buildRankRow(oldPosition, edit.row), buildRankRow(newPosition, edit.row))
		}
	})
}
