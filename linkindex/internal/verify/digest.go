package verify

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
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
	numbers [schema.DomainFieldCount]int64
	anchor  string
}

// side says whether a row was recomputed or read from a view.
type side int

const (
	expectedSide side = iota
	actualSide
)

// rowSink receives rows in any order. Their strings are valid only during the call.
type rowSink interface {
	addRow(side side, id rowID, value rowValue)
}

// hashFilter selects the rows whose hash starts with one of Prefixes, which are sorted
// and have PrefixBits bits. The fields of this and the following types are exported for
// package gob.
type hashFilter struct {
	Seed       uint64
	PrefixBits uint
	Prefixes   []uint64
}

// selectRow returns the hash of a row, and the index of its prefix if it has one.
func (f *hashFilter) selectRow(id rowID) (rowHash uint64, prefixIndex int, isSelected bool) {
	rowHash = xxh3.HashStringSeed(id.key, xxh3.HashStringSeed(id.view, f.Seed))
	if id.subkey != "" {
		rowHash = xxh3.HashStringSeed(id.subkey, rowHash)
	}
	if f.PrefixBits == 0 {
		return rowHash, 0, true
	}
	prefixIndex, isSelected = slices.BinarySearch(f.Prefixes, rowHash>>(64-f.PrefixBits))
	return rowHash, prefixIndex, isSelected
}

// estimateRowCount returns how many of totalRowCount rows the filter is expected to select.
func (f *hashFilter) estimateRowCount(totalRowCount int64) int64 {
	return (totalRowCount>>f.PrefixBits + 1) * int64(len(f.Prefixes))
}

const (
	// firstBucketBits makes a store's result in the first pass 16 KiB.
	firstBucketBits = 10
	// maxBucketCount bounds the digests of the passes that follow a difference.
	maxBucketCount = 1 << 15
)

// digest compares the two sides in constant memory. Each number of a row adds
// number * hash(row, index of the number, anchor) to the row's bucket, with
// opposite signs for the two sides. The sum is linear, so a stored count of n
// cancels n recomputed contributions of 1, equal sides leave every bucket
// zero, and the digests of disjoint ranges add up. The hash is seeded at random and
// sums have 128 bits, so a bucket with any difference is zero with a probability of
// about 2^-64.
type digest struct {
	filter *hashFilter
	// Each prefix of filter has a bucket for each value of the next bucketBits bits.
	bucketBits uint
	buckets    []bucketSum
}

// bucketSum is a 128-bit integer.
type bucketSum struct{ High, Low uint64 }

func (s *bucketSum) addSum(other bucketSum) {
	var carry uint64
	s.Low, carry = bits.Add64(s.Low, other.Low, 0)
	s.High += other.High + carry
}

func (s *bucketSum) addProduct(number int64, hash uint64) {
	high, low := bits.Mul64(uint64(number), hash)
	if number < 0 {
		high -= hash
	}
	s.addSum(bucketSum{high, low})
}

func (d *digest) addRow(side side, id rowID, value rowValue) {
	rowHash, prefixIndex, isSelected := d.filter.selectRow(id)
	if !isSelected {
		return
	}
	bucket := &d.buckets[prefixIndex<<d.bucketBits|int(rowHash<<d.filter.PrefixBits>>(64-d.bucketBits))]
	if value.anchor != "" {
		rowHash = xxh3.HashStringSeed(value.anchor, rowHash)
	}
	const indexNames = "0123"
	for index, number := range value.numbers {
		if side == actualSide {
			number = -number
		}
		if number != 0 {
			bucket.addProduct(number, xxh3.HashStringSeed(indexNames[index:index+1], rowHash))
		}
	}
}

// selectDifferingBuckets returns the filter of the rows in the buckets that are not zero.
func (d *digest) selectDifferingBuckets() hashFilter {
	differing := hashFilter{Seed: d.filter.Seed, PrefixBits: d.filter.PrefixBits + d.bucketBits}
	for index, sum := range d.buckets {
		if sum != (bucketSum{}) {
			differing.Prefixes = append(differing.Prefixes, d.filter.Prefixes[index>>d.bucketBits]<<d.bucketBits|uint64(index)%(1<<d.bucketBits))
		}
	}
	return differing
}

// sideRow has the arguments of rowSink.addRow.
type sideRow struct {
	Side                      side
	View, Key, Subkey, Anchor string
	Numbers                   [schema.DomainFieldCount]int64
}

func newSideRow(side side, id rowID, value rowValue) sideRow {
	return sideRow{side, id.view, id.key, id.subkey, value.anchor, value.numbers}
}

func replayRows(rows []sideRow, sink rowSink) {
	for _, row := range rows {
		sink.addRow(row.Side&actualSide, rowID{row.View, row.Key, row.Subkey}, rowValue{row.Numbers, row.Anchor})
	}
}

// rowCollector holds both sides of every row that a filter selects.
type rowCollector struct {
	filter *hashFilter
	rows   map[rowID]*[2]rowValue
	// byteCount estimates the size of rows.
	byteCount int
}

func newRowCollector(filter *hashFilter) *rowCollector {
	return &rowCollector{filter: filter, rows: map[rowID]*[2]rowValue{}}
}

// listSideRows returns rows whose replay has the effect of all calls of addRow.
func (c *rowCollector) listSideRows() (rows []sideRow) {
	for id, sides := range c.rows {
		for index, value := range sides {
			if value != (rowValue{}) {
				rows = append(rows, newSideRow(side(index), id, value))
			}
		}
	}
	return rows
}

func (c *rowCollector) addRow(side side, id rowID, value rowValue) {
	if _, _, isSelected := c.filter.selectRow(id); !isSelected {
		return
	}
	sides := c.rows[id]
	if sides == nil {
		c.byteCount += len(id.key) + len(id.subkey) + crawl.MaxAnchorBytes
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
	if quantity, isRanking := id.findQuantity(); isRanking {
		return quantity.String()
	}
	switch id.view {
	case ViewInlinks, ViewRedirects:
		return id.key + " from " + id.subkey
	case ViewClusterMembers:
		return fmt.Sprintf("%q member %s", id.key, id.subkey)
	case ViewHiddenLinks:
		return id.subkey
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
	case view == ViewInlinks && numbers[1] > schema.RelMask:
		return fmt.Sprintf("anchor=%q rel=%#x", value.anchor, numbers[1])
	case view == ViewInlinks:
		return fmt.Sprintf("anchor=%q rel=%v", value.anchor, crawl.Rel(numbers[1]).ListNames())
	case view == ViewClusterMembers || view == ViewRedirects || view == ViewHiddenLinks:
		return "present"
	case view == ViewDomains:
		return fmt.Sprintf("pages=%d outlinks=%d inlinks=%d external_inlinks=%d",
			numbers[schema.PagesField], numbers[schema.OutlinksField], numbers[schema.InlinksField], numbers[schema.ExternalInlinksField])
	default:
		return fmt.Sprint(numbers[0])
	}
}
