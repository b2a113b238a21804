package synthetic

import (
	"math"
	"sort"
	"sync"
)

const (
	// crawledPagesPerDomain gives 60 live pages per domain: a seventh of the
	// crawled pages are deleted, and a new domain fills during a whole epoch.
	crawledPagesPerDomain = 71
	// firstEpochDomainCount is near the fewest domains for which the largest
	// can hold as little as 1% of the pages.
	firstEpochDomainCount = 330
	// epochGrowthDivisor makes each epoch add a sixteenth to the crawl.
	epochGrowthDivisor = 16
)

// address identifies a URL: the size rank of its domain, and its index in that
// domain. A domain's pages are crawled in about the order of their indexes, so
// an index past the domain's current size is a target that is not crawled.
type address struct {
	domain, index int64
}

// population assigns pages to domains so that the distribution of domain sizes
// has the same shape at every length of the crawl. It does not depend on the
// seed. Domains of nearly equal rank form a bucket and have equal sizes.
type population struct {
	// bucketEnds[b] is the first domain rank after bucket b.
	bucketEnds []int64
	epochs     []epoch
}

// epoch is a range of page numbers during which every domain grows. The pages
// of an epoch are shuffled, so all domains are being crawled at the same time.
type epoch struct {
	// pageEnd and domainCount are the totals at the end of the epoch.
	pageEnd, domainCount int64
	// sizes[b] is the page count of each domain of bucket b at the end of the epoch.
	sizes []int64
	// addedEnds[b] is the number of pages that the epoch adds to buckets 0 to b.
	addedEnds []int64
}

var getPopulation = sync.OnceValue(func() *population {
	p := &population{}
	var previous epoch
	for domainCount := int64(firstEpochDomainCount); previous.pageEnd < MaxChangeCount; {
		for end := p.getBucketStart(len(p.bucketEnds)); end < domainCount; {
			end = min(domainCount, end+1+end/epochGrowthDivisor)
			p.bucketEnds = append(p.bucketEnds, end)
		}
		next := epoch{domainCount: domainCount, sizes: p.computeSizes(domainCount * crawledPagesPerDomain)}
		var addedCount int64
		for bucket := range next.sizes {
			next.sizes[bucket] = max(next.sizes[bucket], previous.getSize(bucket))
			addedCount += (next.sizes[bucket] - previous.getSize(bucket)) * p.getBucketWidth(bucket)
			next.addedEnds = append(next.addedEnds, addedCount)
		}
		next.pageEnd = previous.pageEnd + addedCount
		p.epochs, previous = append(p.epochs, next), next
		domainCount += 1 + domainCount/epochGrowthDivisor
	}
	return p
})

// computeSizes returns a domain size for each bucket, with a total just under
// pageCount. Sizes fall as rank^-9/8, below a cap of 1% of pageCount times
// rank^-1/8. Square roots, products and quotients are exact in IEEE 754, and no
// product feeds a floating-point sum, so no platform computes another result.
func (p *population) computeSizes(pageCount int64) []int64 {
	weights, caps := make([]float64, len(p.bucketEnds)), make([]float64, len(p.bucketEnds))
	for bucket, end := range p.bucketEnds {
		rank := float64(p.getBucketStart(bucket)+end+1) / 2
		eighthRoot := math.Sqrt(math.Sqrt(math.Sqrt(rank)))
		weights[bucket], caps[bucket] = 1/rank/eighthRoot, float64(pageCount)/100/eighthRoot
	}
	sizes := make([]int64, len(p.bucketEnds))
	exceedsPageCount := func(scale float64) bool {
		var total int64
		for bucket := range sizes {
			sizes[bucket] = max(1, int64(min(caps[bucket], scale*weights[bucket])))
			total += sizes[bucket] * p.getBucketWidth(bucket)
		}
		return total > pageCount
	}
	const stepCount = 1 << 18
	stepSize := 4 * float64(pageCount) / stepCount
	step := sort.Search(stepCount, func(step int) bool { return exceedsPageCount(float64(step) * stepSize) })
	exceedsPageCount(float64(step-1) * stepSize)
	return sizes
}

func (p *population) getBucketStart(bucket int) int64 {
	if bucket == 0 {
		return 0
	}
	return p.bucketEnds[bucket-1]
}

func (p *population) getBucketWidth(bucket int) int64 {
	return p.bucketEnds[bucket] - p.getBucketStart(bucket)
}

// findEpoch returns the number of the epoch that crawls page number page.
func (p *population) findEpoch(page int64) int {
	return sort.Search(len(p.epochs), func(number int) bool { return p.epochs[number].pageEnd > page })
}

// findBucket returns the bucket of domain, which may be past the last one.
func (p *population) findBucket(domain int64) int {
	return findInterval(p.bucketEnds, domain)
}

// getAddress returns the address of page number page. It is one-to-one.
func (p *population) getAddress(seed uint64, page int64) address {
	number := p.findEpoch(page)
	current, previous := &p.epochs[number], &epoch{}
	if number > 0 {
		previous = &p.epochs[number-1]
	}
	key := newRandom(seed, purposeEpoch, int64(number))
	position := permuteIndex(page-previous.pageEnd, current.pageEnd-previous.pageEnd, key.drawBits())
	bucket := findInterval(current.addedEnds, position)
	if bucket > 0 {
		position -= current.addedEnds[bucket-1]
	}
	width := p.getBucketWidth(bucket)
	return address{domain: p.getBucketStart(bucket) + position%width, index: previous.getSize(bucket) + position/width}
}

// getSize returns the page count of a domain of bucket, or 0 if it is not crawled yet.
func (e *epoch) getSize(bucket int) int64 {
	if bucket >= len(e.sizes) {
		return 0
	}
	return e.sizes[bucket]
}

// findInterval returns the first index of the sorted ends whose value exceeds value.
func findInterval(ends []int64, value int64) int {
	return sort.Search(len(ends), func(index int) bool { return ends[index] > value })
}
