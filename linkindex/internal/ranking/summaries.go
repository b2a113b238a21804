package ranking

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// MaxAnchors is the number of anchors in the features of a target.
const MaxAnchors = 32

// scanParallelism bounds the concurrent scans of one run or query.
const scanParallelism = 32

// layout says how the summaries of one table store their members. The first memberLimit of them
// are in the summary, and each other one has a row in overflowTable.
type layout struct {
	table, overflowTable string
	memberLimit          int
	// isOrdered makes the members in the summary exactly the first of all. Otherwise they are only
	// the first of those that the last change has read.
	isOrdered bool
}

var (
	targetLayout = layout{table: TargetTable, overflowTable: anchorTable, memberLimit: MaxAnchors, isOrdered: true}
	pairLayout   = layout{table: PairTable, overflowTable: pairTargetTable, memberLimit: 8}
	// The tiers bound the members of a domain.
	domainLayout = layout{table: domainTable, memberLimit: math.MaxInt}
)

func compareMembers(first, second member) int {
	if first.count != second.count {
		return cmp.Compare(second.count, first.count)
	}
	return strings.Compare(first.name, second.name)
}

// summaryChange is the change of one summary in a batch.
type summaryChange struct {
	// summary has the deltas of the fields until applySummaries, and then the new value.
	summary
	row string
	// domain is the target domain.
	domain       string
	memberDeltas []memberDelta
	// isRebuild makes the change rely on no invariant between the summary and its overflow rows.
	isRebuild bool

	cache     *cellCache
	oldFields [fieldCount]int64
	// boundary, unless its count is zero, precedes every member that had an overflow row.
	boundary member
}

type memberDelta struct {
	name   string
	amount int64
	// memberIndex is that of the member, until the members are sorted.
	memberIndex int
}

func (c *summaryChange) addMemberDelta(name string, amount int64) {
	c.memberDeltas = append(c.memberDeltas, memberDelta{name: name, amount: amount})
}

// applySummaries reads the summaries of changes, and adds their writes. handlePresence, unless it
// is nil, gets each result of countPresenceChange for a member that is not zero.
func (b *batch) applySummaries(ctx context.Context, l *layout, changes []*summaryChange, handlePresence func(change *summaryChange, name string, delta int64) error) error {
	// Both the reads and the writes are sorted later, which is then cheap.
	slices.SortFunc(changes, func(first, second *summaryChange) int { return strings.Compare(first.row, second.row) })
	read := cachedRead{cells: make([]client.Cell, 0, len(changes))}
	for _, change := range changes {
		change.cache = b.caches[getBucket(change.domain)]
		read.addKey(buildKey(l.table, change.row), change.cache)
	}
	cells, err := read.readCells(ctx, b.reader)
	if err != nil {
		return err
	}
	var overflow overflowRead
	var stored summary
	for index, change := range changes {
		if stored, err = decodeSummary(cells[index], stored.members); err != nil {
			return err
		}
		change.addStored(l, stored, &overflow)
	}
	if err := overflow.readCounts(ctx, b.reader); err != nil {
		return err
	}
	for index := 0; handlePresence != nil && index < len(changes); index++ {
		if err := changes[index].reportPresence(handlePresence); err != nil {
			return err
		}
	}
	if err := b.orderMembers(ctx, l, changes); err != nil {
		return err
	}
	var value []byte
	for index, change := range changes {
		b.placeMembers(l, change)
		if value = change.appendEncoded(value[:0]); !bytes.Equal(value, cells[index].Value) {
			b.writeCell(change, client.Cell{Key: cells[index].Key, Value: bytes.Clone(value), Exists: len(value) > 0})
		}
	}
	return nil
}

func (b *batch) writeCell(change *summaryChange, cell client.Cell) {
	b.addWrite(cell)
	change.cache.storeCell(cell)
}

// addStored adds stored to the deltas, and lists in overflow the members that may have a row.
func (c *summaryChange) addStored(l *layout, stored summary, overflow *overflowRead) {
	c.oldFields = stored.fields
	for index, field := range stored.fields {
		c.fields[index] += field
	}
	if len(stored.members) == l.memberLimit && !c.isRebuild {
		c.boundary = stored.members[l.memberLimit-1]
	}
	c.sumMemberDeltas()
	c.members = append(make([]member, 0, len(stored.members)+len(c.memberDeltas)), stored.members...)
	for deltaIndex, delta := range c.memberDeltas {
		index := slices.IndexFunc(stored.members, func(m member) bool { return m.name == delta.name })
		if index < 0 {
			index, c.members = len(c.members), append(c.members, member{name: delta.name})
		}
		c.members[index].count += delta.amount
		c.memberDeltas[deltaIndex].memberIndex = index
	}
	for index := range c.members {
		if c.isRebuild || (index >= len(stored.members) && (stored.fields[overflowField] != 0 || c.fields[overflowField] != 0)) {
			overflow.addKey(buildKey(l.overflowTable, joinParts(c.row, c.members[index].name)), c.cache)
			overflow.members = append(overflow.members, &c.members[index])
		}
	}
}

// sumMemberDeltas leaves one delta for each member whose count changes.
func (c *summaryChange) sumMemberDeltas() {
	slices.SortFunc(c.memberDeltas, func(first, second memberDelta) int { return strings.Compare(first.name, second.name) })
	sums := c.memberDeltas[:0]
	for _, delta := range c.memberDeltas {
		if last := len(sums) - 1; last >= 0 && sums[last].name == delta.name {
			sums[last].amount += delta.amount
		} else {
			sums = append(sums, delta)
		}
	}
	c.memberDeltas = slices.DeleteFunc(sums, func(delta memberDelta) bool { return delta.amount == 0 })
}

// overflowRead has the overflow row of each of members.
type overflowRead struct {
	cachedRead
	members []*member
}

func (r *overflowRead) readCounts(ctx context.Context, reader client.Reader) error {
	cells, err := r.readCells(ctx, reader)
	for index := 0; index < len(cells) && err == nil; index++ {
		r.members[index].overflowCount, err = decodeCount(cells[index])
		r.members[index].count += r.members[index].overflowCount
	}
	return err
}

func (c *summaryChange) reportPresence(handlePresence func(*summaryChange, string, int64) error) error {
	for _, delta := range c.memberDeltas {
		newCount := c.members[delta.memberIndex].count
		if presenceDelta := countPresenceChange(newCount-delta.amount, newCount); presenceDelta != 0 {
			if err := handlePresence(c, delta.name, presenceDelta); err != nil {
				return err
			}
		}
	}
	return nil
}

// orderMembers sorts the members of each change. In an ordered layout, it first adds the overflow
// rows that may precede a member whose count has fallen.
func (b *batch) orderMembers(ctx context.Context, l *layout, changes []*summaryChange) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scanParallelism)
	for _, change := range changes {
		if slices.SortFunc(change.members, compareMembers); !l.isOrdered || change.fields[overflowField] == 0 {
			continue
		}
		certainCount := 0
		for change.boundary.count != 0 && certainCount < l.memberLimit && compareMembers(change.members[certainCount], change.boundary) <= 0 {
			certainCount++
		}
		if certainCount < l.memberLimit {
			group.Go(func() error { return change.readFirstAnchors(ctx, b.reader, l.memberLimit-certainCount) })
		}
	}
	return group.Wait()
}

// readFirstAnchors adds the first anchorCount overflow rows of a target that are not among its members.
func (c *summaryChange) readFirstAnchors(ctx context.Context, reader client.Reader, anchorCount int) error {
	isKnown, memberLimit := make(map[string]bool, len(c.members)), len(c.members)+anchorCount
	rowLimit := anchorCount
	for _, m := range c.members {
		if isKnown[m.name] = true; m.overflowCount != 0 {
			rowLimit++
		}
	}
	// The second scan runs only once every anchor with several links is known.
	for _, table := range []string{anchorOrderTable, anchorTable} {
		rows := client.NewPrefixRange(table, joinParts(c.row, ""))
		// Only rows with a negative count make a scan fall short.
		for rows.Column, rows.Limit = schema.ValueColumn, rowLimit; len(c.members) < memberLimit; rows.Limit *= 2 {
			anchors, err := schema.CollectRows(schema.DecodeRows(reader.Scan(ctx, rows), decodeAnchorCell))
			if err != nil {
				return err
			}
			for _, anchor := range anchors {
				if !isKnown[anchor.name] && anchor.count > 0 {
					isKnown[anchor.name], c.members = true, append(c.members, anchor)
				}
			}
			if len(anchors) < rows.Limit {
				break
			}
		}
	}
	slices.SortFunc(c.members, compareMembers)
	return nil
}

// decodeAnchorCell decodes a cell of anchorTable or anchorOrderTable.
func decodeAnchorCell(cell client.Cell) (anchor member, err error) {
	var isValid bool
	if cell.Table == anchorOrderTable {
		_, anchor.name, anchor.count, isValid = decodeAnchorOrderRow(cell.Row)
	} else if _, anchor.name, isValid = splitParts(cell.Row); isValid {
		anchor.count, err = decodeCount(cell)
	}
	if anchor.overflowCount = anchor.count; !isValid {
		err = &schema.MalformedRowError{Key: cell.Key}
	}
	return anchor, err
}

// placeMembers keeps the first of the sorted members in the summary, and writes the overflow rows that change.
func (b *batch) placeMembers(l *layout, change *summaryChange) {
	keptCount := 0
	for _, m := range change.members {
		overflowCount := m.count
		if m.count > 0 && keptCount < l.memberLimit {
			keptCount, overflowCount = keptCount+1, 0
		}
		switch {
		case overflowCount == m.overflowCount:
			continue
		case m.overflowCount == 0:
			change.fields[overflowField]++
		case overflowCount == 0:
			change.fields[overflowField]--
		}
		if b.writeCell(change, encodeCount(buildKey(l.overflowTable, joinParts(change.row, m.name)), overflowCount)); l.isOrdered {
			b.moveIndexRow(anchorOrderTable, buildAnchorOrderRow(change.row, m.name, m.overflowCount), buildAnchorOrderRow(change.row, m.name, overflowCount))
		}
	}
	change.members = change.members[:keptCount]
}
