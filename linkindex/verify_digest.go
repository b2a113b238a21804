package linkindex

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/crawl"
)

// rowID names a row of a view independently of its storage layout.
type rowID struct {
	view        string
	key, subkey string
}

// rowValue is the value of a row, or a contribution to it. Contributions to one
// row add their numbers. A row whose numbers are all zero is absent.
type rowValue struct {
	// A link has 1 and its flags; a cluster member has 1; a counter has its values.
	numbers [domainFieldCount]int64
	anchor  string
}

// side says whether a row was recomputed or read from a view.
type side int

const (
	expectedSide side = iota
	actualSide
)

// rowSink receives rows from several goroutines, in any order.
type rowSink interface {
	addRow(side side, id rowID, value rowValue)
}

const (
	bucketBits  = 16
	bucketCount = 1 << bucketBits
)

// digest compares the two sides in constant memory. Each number of a row adds
// number * hash(row, index of the number, anchor) to the row's bucket, with
// opposite signs for the two sides. The sum is linear, so a stored count of n
// cancels n recomputed contributions of 1, and equal sides leave every bucket
// zero. The hash is seeded at random and sums have 128 bits, so a bucket with
// any difference is zero with a probability of about 2^-64.
type digest struct {
	seed maphash.Seed
	// Only rows whose hash starts with the prefixBits bits of prefix are included.
	prefix     uint64
	prefixBits uint
	buckets    []bucketSum
}

// bucketSum is a 128-bit integer that is valid once all additions have returned.
type bucketSum struct{ high, low atomic.Uint64 }

func (s *bucketSum) addProduct(number int64, hash uint64) {
	high, low := bits.Mul64(uint64(number), hash)
	if number < 0 {
		high -= hash
	}
	if s.low.Add(low) < low {
		high++
	}
	s.high.Add(high)
}

func newDigest() *digest {
	return &digest{seed: maphash.MakeSeed(), buckets: make([]bucketSum, bucketCount)}
}

// refineBucket returns an empty digest of the rows in one bucket of d.
func (d *digest) refineBucket(bucket int) *digest {
	return &digest{
		seed:       d.seed,
		prefix:     d.prefix<<bucketBits | uint64(bucket),
		prefixBits: d.prefixBits + bucketBits,
		buckets:    make([]bucketSum, bucketCount),
	}
}

func (d *digest) locateRow(id rowID) (rowHash uint64, bucket int, isIncluded bool) {
	rowHash = maphash.Comparable(d.seed, id)
	return rowHash, int(rowHash << d.prefixBits >> (64 - bucketBits)), rowHash>>(64-d.prefixBits) == d.prefix
}

func (d *digest) addRow(side side, id rowID, value rowValue) {
	rowHash, bucket, isIncluded := d.locateRow(id)
	if !isIncluded {
		return
	}
	type term struct {
		rowHash uint64
		index   int
		anchor  string
	}
	for index, number := range value.numbers {
		if side == actualSide {
			number = -number
		}
		if number != 0 {
			d.buckets[bucket].addProduct(number, maphash.Comparable(d.seed, term{rowHash, index, value.anchor}))
		}
	}
}

func (d *digest) listDifferingBuckets() (buckets []int) {
	for index := range d.buckets {
		if sum := &d.buckets[index]; sum.high.Load() != 0 || sum.low.Load() != 0 {
			buckets = append(buckets, index)
		}
	}
	return buckets
}

// bucketFilter selects the rows in some buckets of a digest.
type bucketFilter struct {
	digest     *digest
	isSelected [bucketCount]bool
}

func newBucketFilter(digest *digest, buckets []int) *bucketFilter {
	filter := &bucketFilter{digest: digest}
	for _, bucket := range buckets {
		filter.isSelected[bucket] = true
	}
	return filter
}

func (f *bucketFilter) selectRow(id rowID) (rowHash uint64, isSelected bool) {
	rowHash, bucket, isIncluded := f.digest.locateRow(id)
	return rowHash, isIncluded && f.isSelected[bucket]
}

// rowCollector holds both sides of every row that a filter selects.
type rowCollector struct {
	filter *bucketFilter
	mutex  sync.Mutex
	rows   map[rowID]*[2]rowValue
}

func newRowCollector(filter *bucketFilter) *rowCollector {
	return &rowCollector{filter: filter, rows: map[rowID]*[2]rowValue{}}
}

func (c *rowCollector) addRow(side side, id rowID, value rowValue) {
	if _, isSelected := c.filter.selectRow(id); !isSelected {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sides := c.rows[id]
	if sides == nil {
		// The strings share memory with a whole page, which must not be retained.
		sides = new([2]rowValue)
		c.rows[rowID{id.view, strings.Clone(id.key), strings.Clone(id.subkey)}] = sides
	}
	sides[side].anchor = strings.Clone(value.anchor)
	for index, number := range value.numbers {
		sides[side].numbers[index] += number
	}
}

func (c *rowCollector) listDifferingRows() (rows []differingRow) {
	for id, sides := range c.rows {
		if sides[expectedSide] != sides[actualSide] {
			rows = append(rows, differingRow{id, sides})
		}
	}
	return rows
}

// differingRow is a well-formed row of a view that is missing, extra or altered.
type differingRow struct {
	id    rowID
	sides *[2]rowValue
}

func (r differingRow) describe() Difference {
	return Difference{
		View:     r.id.view,
		Row:      formatRowID(r.id),
		Expected: formatRowValue(r.id.view, r.sides[expectedSide]),
		Actual:   formatRowValue(r.id.view, r.sides[actualSide]),
	}
}

func formatRowID(id rowID) string {
	switch id.view {
	case ViewInlinks:
		return id.key + " from " + id.subkey
	case ViewClusterMembers:
		return fmt.Sprintf("%q member %s", id.key, id.subkey)
	case ViewClusterSizes:
		return fmt.Sprintf("%q", id.key)
	default:
		return id.key
	}
}

func formatRowValue(view string, value rowValue) string {
	numbers := value.numbers
	switch {
	case value == rowValue{}:
		return ""
	case view == ViewInlinks && numbers[1] > relMask:
		return fmt.Sprintf("anchor=%q rel=%#x", value.anchor, numbers[1])
	case view == ViewInlinks:
		return fmt.Sprintf("anchor=%q rel=%v", value.anchor, crawl.Rel(numbers[1]).ListNames())
	case view == ViewClusterMembers:
		return "present"
	case view == ViewDomains:
		return fmt.Sprintf("pages=%d outlinks=%d inlinks=%d external_inlinks=%d",
			numbers[pagesField], numbers[outlinksField], numbers[inlinksField], numbers[externalInlinksField])
	default:
		return fmt.Sprint(numbers[0])
	}
}
