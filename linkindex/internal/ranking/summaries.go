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

// sortMembers sorts members, of which about movedCount are out of order.
func sortMembers(members []member, movedCount int) {
	const maxInsertionCount = 8
	if movedCount > maxInsertionCount {
		slices.SortFunc(members, compareMembers)
		return
	}
	for end := 1; end < len(members); end++ {
		for index := end; index > 0 && compareMembers(members[index], members[index-1]) < 0; index-- {
			members[index], members[index-1] = members[index-1], members[index]
		}
	}
}

// summaryChange is the change of one summary in a batch.
type summaryChange struct {
	// fields has deltas until startEdit, and then the new values.
	fields [fieldCount]int64
	// domain is the target domain. Only a target has a url.
	row, domain, url string
	cache            *cellCache
	// lastDelta is zero, or one more than an index of batch.memberDeltas.
	lastDelta int32
	// isRebuild makes the change rely on no invariant between the summary and its overflow rows.
	isRebuild bool
}

type memberDelta struct {
	name   string
	amount int64
	// target is set for a member of a pair.
	target *summaryChange
	// previous was the lastDelta of the change.
	previous int32
	// memberIndex is that of the member, until the members are sorted.
	memberIndex int32
}

// summaryEdit is a change whose summary has been read.
type summaryEdit struct {
	*summaryChange
	oldValue  []byte
	oldFields [fieldCount]int64
	members   []member
	deltas    []memberDelta
	// The members from firstUnread on may have an overflow row.
	firstUnread int
	// boundary, unless its count is zero, precedes every member that had an overflow row.
	boundary member
}

// summaryScratch is reused from one summary to the next, and so stays in the processor's cache.
type summaryScratch struct {
	edit  summaryEdit
	value []byte
}

// readSummaries reads the stored summaries of all changes, after the last addChange.
func (s *changeSet) readSummaries(ctx context.Context, reader client.Reader, l *layout) error {
	s.summaries.reset()
	for _, change := range s.changes {
		s.summaries.addKey(buildKey(l.table, change.row), change.cache)
	}
	return s.summaries.readMissingValues(ctx, reader)
}

// applySummaries follows readSummaries. It adds the writes of the changes of set, and passes each to handleEdit.
func (b *batch) applySummaries(ctx context.Context, l *layout, set *changeSet, handleEdit func(*summaryEdit)) error {
	read, edit := &set.summaries, &b.scratch.edit
	var overflowing []summaryEdit
	for index, change := range set.changes {
		if err := b.startEdit(l, edit, change, read.getCell(index, buildKey(l.table, change.row))); err != nil {
			return err
		}
		if edit.firstUnread < len(edit.members) || (l.isOrdered && edit.fields[overflowField] != 0) {
			deferred := *edit
			deferred.members, deferred.deltas = slices.Clone(edit.members), slices.Clone(edit.deltas)
			overflowing = append(overflowing, deferred)
			continue
		}
		edit.finishCounts()
		b.writeSummary(l, edit)
		handleEdit(edit)
	}
	if err := b.readOverflowRows(ctx, l, overflowing); err != nil {
		return err
	}
	for index := range overflowing {
		b.writeSummary(l, &overflowing[index])
		handleEdit(&overflowing[index])
	}
	return nil
}

// startEdit makes edit the sum of cell and change.
func (b *batch) startEdit(l *layout, edit *summaryEdit, change *summaryChange, cell client.Cell) error {
	stored, err := decodeSummary(cell, edit.members)
	if err != nil {
		return err
	}
	members, deltas := stored.members, b.sumMemberDeltas(edit.deltas[:0], change)
	*edit = summaryEdit{summaryChange: change, oldValue: cell.Value, oldFields: stored.fields, deltas: deltas}
	if len(members) == l.memberLimit && !change.isRebuild {
		edit.boundary = members[l.memberLimit-1]
	}
	for deltaIndex := range deltas {
		delta := &deltas[deltaIndex]
		index := slices.IndexFunc(stored.members, func(m member) bool { return m.name == delta.name })
		if index < 0 {
			index, members = len(members), append(members, member{name: delta.name})
		}
		members[index].count += delta.amount
		delta.memberIndex = int32(index)
	}
	switch edit.members = members; {
	case change.isRebuild:
	case stored.fields[overflowField] != 0 || change.fields[overflowField] != 0:
		edit.firstUnread = len(stored.members)
	default:
		edit.firstUnread = len(members)
	}
	for index, field := range stored.fields {
		change.fields[index] += field
	}
	return nil
}

// sumMemberDeltas appends to deltas, which is empty, one delta for each member whose count changes.
func (b *batch) sumMemberDeltas(deltas []memberDelta, change *summaryChange) []memberDelta {
	for position := change.lastDelta; position > 0; position = b.memberDeltas[position-1].previous {
		if delta, last := b.memberDeltas[position-1], len(deltas)-1; last >= 0 && deltas[last].name == delta.name {
			deltas[last].amount += delta.amount
		} else {
			deltas = append(deltas, delta)
		}
	}
	slices.SortFunc(deltas, func(first, second memberDelta) int { return strings.Compare(first.name, second.name) })
	sums := deltas[:0]
	for _, delta := range deltas {
		if last := len(sums) - 1; last >= 0 && sums[last].name == delta.name {
			sums[last].amount += delta.amount
		} else {
			sums = append(sums, delta)
		}
	}
	return slices.DeleteFunc(sums, func(delta memberDelta) bool { return delta.amount == 0 })
}

// readOverflowRows completes the counts of edits, and sorts their members. In an ordered layout, it
// also adds the overflow rows that may precede a member whose count has fallen.
func (b *batch) readOverflowRows(ctx context.Context, l *layout, edits []summaryEdit) error {
	var read cachedRead
	var rows []string
	for _, edit := range edits {
		for _, m := range edit.members[edit.firstUnread:] {
			rows = append(rows, b.arena.joinParts(edit.row, m.name))
			read.addKey(buildKey(l.overflowTable, rows[len(rows)-1]), edit.cache)
		}
	}
	err, rowIndex := read.readMissingValues(ctx, b.reader), 0
	for _, edit := range edits {
		for index := edit.firstUnread; index < len(edit.members) && err == nil; index, rowIndex = index+1, rowIndex+1 {
			m := &edit.members[index]
			m.overflowCount, err = decodeCount(read.getCell(rowIndex, buildKey(l.overflowTable, rows[rowIndex])))
			m.count += m.overflowCount
		}
	}
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scanParallelism)
	for index := range edits {
		edit := &edits[index]
		if edit.finishCounts(); !l.isOrdered || edit.fields[overflowField] == 0 {
			continue
		}
		certainCount := 0
		for edit.boundary.count != 0 && certainCount < l.memberLimit && compareMembers(edit.members[certainCount], edit.boundary) <= 0 {
			certainCount++
		}
		if certainCount < l.memberLimit {
			group.Go(func() error { return edit.readFirstAnchors(ctx, b.reader, l.memberLimit-certainCount) })
		}
	}
	return group.Wait()
}

// finishCounts updates the referring domains of the targets among the members, and then sorts those.
func (c *summaryEdit) finishCounts() {
	for _, delta := range c.deltas {
		if newCount := c.members[delta.memberIndex].count; delta.target != nil {
			delta.target.fields[referrerField] += countPresenceChange(newCount-delta.amount, newCount)
		}
	}
	sortMembers(c.members, max(len(c.deltas), len(c.members)-c.firstUnread))
}

func (b *batch) writeSummary(l *layout, edit *summaryEdit) {
	b.placeMembers(l, edit)
	value := (&summary{edit.fields, edit.members}).appendEncoded(b.scratch.value[:0])
	if b.scratch.value = value; !bytes.Equal(value, edit.oldValue) {
		b.addWrite(client.Cell{Key: buildKey(l.table, edit.row), Value: b.arena.copyBytes(value), Exists: len(value) > 0}, edit.cache)
	}
}

// readFirstAnchors adds the first anchorCount overflow rows of a target that are not among its members.
func (c *summaryEdit) readFirstAnchors(ctx context.Context, reader client.Reader, anchorCount int) error {
	isKnown, memberLimit := make(map[string]bool, len(c.members)), len(c.members)+anchorCount
	rowLimit := anchorCount
	for _, m := range c.members {
		if isKnown[m.name] = true; m.overflowCount != 0 {
			rowLimit++
		}
	}
	// The second scan runs only once every anchor with several links is known.
	scans := []client.Range{client.NewPrefixRange(anchorOrderTable, joinParts(c.row, "")), client.NewPrefixRange(anchorTable, joinParts(c.row, ""))}
	if c.boundary.count == 1 {
		// Each overflow row then has one link, and a later name. A scan seeks in every run of its shard.
		scans = scans[1:]
		scans[0].Start = joinParts(c.row, c.boundary.name)
	}
	for _, rows := range scans {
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
func (b *batch) placeMembers(l *layout, change *summaryEdit) {
	keptCount := 0
	for _, m := range change.members {
		overflowCount := m.count
		if m.count > 0 && keptCount < l.memberLimit {
			keptCount, overflowCount = keptCount+1, 0
		}
		switch {
		// Only damage makes a count of a domain negative. It is dropped, and a repair restores the right one.
		case overflowCount == m.overflowCount || l.overflowTable == "":
			continue
		case m.overflowCount == 0:
			change.fields[overflowField]++
		case overflowCount == 0:
			change.fields[overflowField]--
		}
		if b.addWrite(encodeCount(buildKey(l.overflowTable, b.arena.joinParts(change.row, m.name)), overflowCount), change.cache); l.isOrdered {
			b.moveIndexRow(anchorOrderTable, buildAnchorOrderRow(change.row, m.name, m.overflowCount), buildAnchorOrderRow(change.row, m.name, overflowCount))
		}
	}
	change.members = change.members[:keptCount]
}
