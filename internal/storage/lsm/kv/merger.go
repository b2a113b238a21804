package kv

import (
	"bytes"
	"math"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/cutwater/cutwater/internal/base/invariants"
)

// SeekTarget selects the keys [Key, Upper). A nil Upper is no bound.
type SeekTarget struct {
	Key, Upper []byte
	// Group is nil unless those keys are all in that group. It must not change until the next seek.
	Group     []byte
	GroupHash uint64
	// DefersOlderRuns is set by Iterator.SeekVersion.
	DefersOlderRuns bool
	// A run may be omitted if all its timestamps are below MinTimestamp.
	MinTimestamp uint64
}

// Cursor is a position in one run. Both methods report whether it has an entry. It has
// all of the run's keys that the target selects, and possibly some after them.
type Cursor interface {
	Seek(target *SeekTarget) bool
	Advance() bool
}

// MergeInput has no entry once its cursor has ended.
type MergeInput struct {
	*Entry
	Cursor Cursor
}

// orderCode is an offset-value code, with the index of an input in its low bits. It
// describes a key by the first byte in which that exceeds a base key: the inverted offset,
// and then the byte. Two keys with the same base and different codes are in the order of
// their codes, and the greater has the same code with the lesser as its base.
type orderCode uint64

const (
	inputIndexBitCount           = 24
	inputIndexMask     orderCode = 1<<inputIndexBitCount - 1
	// endCode is that of an input without an entry. A key equal to its base has the code zero.
	endCode orderCode = math.MaxUint64
)

// newOrderCode encodes a key that differs from its base in rest, which starts at offset.
func newOrderCode(inputIndex, offset int, rest []byte) orderCode {
	if len(rest) == 0 {
		return orderCode(inputIndex)
	}
	return (orderCode(math.MaxInt32-offset)<<8|orderCode(rest[0]))<<inputIndexBitCount | orderCode(inputIndex)
}

func (c orderCode) getInputIndex() int { return int(c & inputIndexMask) }

func (c orderCode) getOffset() int { return math.MaxInt32 - int(c>>(8+inputIndexBitCount)) }

func (c orderCode) isEqualToBase() bool { return c <= inputIndexMask }

// Merger merges cursors into one ascending sequence. It is a tree of losers, in which
// most matches compare two integers and read no key.
type Merger struct {
	inputs []MergeInput
	// nodes[0] is the winner. Any other node has the loser of its match, with the winner
	// of that match as its base. The leaf of an input is len(inputs) plus its index.
	nodes []orderCode

	KeepsDuplicates bool
	// SkippedDigest covers the duplicates that Advance has skipped.
	SkippedDigest Digest

	// Key and Value are valid while HasEntry is set, until the merger moves.
	HasEntry   bool
	Key, Value []byte

	upper []byte
	// upperMatchedLength is the length of the common prefix of key and upper, or -1
	// without a bound.
	upperMatchedLength int
}

// Start moves to the first entry of inputs, which have just sought target.
func (m *Merger) Start(inputs []MergeInput, target *SeekTarget) {
	if m.inputs, m.HasEntry = inputs, len(inputs) > 0; !m.HasEntry {
		return
	}
	m.Key, m.upper, m.upperMatchedLength = append(m.Key[:0], target.Key...), target.Upper, math.MaxInt
	if m.upper == nil {
		m.upperMatchedLength = -1
	}
	m.nodes = slices.Grow(m.nodes[:0], len(inputs))[:len(inputs)]
	m.setWinner(m.buildSubtree(1))
}

// AddInput adds a cursor that has just sought target, whose key must be above all that
// the merger has left, and not above its entry.
func (m *Merger) AddInput(added MergeInput, target *SeekTarget) {
	m.Start(append(slices.DeleteFunc(m.inputs, func(input MergeInput) bool { return input.Entry == nil }), added), target)
}

// buildSubtree returns the winner of the inputs below node.
func (m *Merger) buildSubtree(node int) (winner orderCode) {
	if node >= len(m.inputs) {
		return m.encodeInput(node - len(m.inputs))
	}
	first, second := m.buildSubtree(2*node), m.buildSubtree(2*node+1)
	if first^second <= inputIndexMask {
		winner, m.nodes[node] = m.breakTie(first, second)
	} else {
		winner, m.nodes[node] = min(first, second), max(first, second)
	}
	return winner
}

// encodeInput returns the code of an input's key with m.Key as its base.
func (m *Merger) encodeInput(index int) orderCode {
	e := m.inputs[index].Entry
	base, length := m.Key[e.SharedLength:], 0
	if len(base) > 0 && len(e.Suffix) > 0 && base[0] == e.Suffix[0] {
		length = crbytes.CommonPrefix(base, e.Suffix)
	}
	return newOrderCode(index, e.SharedLength+length, e.Suffix[length:])
}

// breakTie decides a match of equal codes by the rest of the keys.
func (m *Merger) breakTie(first, second orderCode) (winner, loser orderCode) {
	if first.isEqualToBase() || first == endCode {
		return first, second
	}
	offset, firstEntry, secondEntry := first.getOffset(), m.inputs[first.getInputIndex()].Entry, m.inputs[second.getInputIndex()].Entry
	firstRest, secondRest := firstEntry.Suffix[offset-firstEntry.SharedLength:], secondEntry.Suffix[offset-secondEntry.SharedLength:]
	length := crbytes.CommonPrefix(firstRest, secondRest)
	if length == len(secondRest) || (length < len(firstRest) && secondRest[length] < firstRest[length]) {
		first, second, secondRest = second, first, firstRest
	}
	return first, newOrderCode(second.getInputIndex(), offset+length, secondRest[length:])
}

// GetInputBuffer returns an empty slice to build the argument of the next Start in.
func (m *Merger) GetInputBuffer() []MergeInput { return m.inputs[:0] }

// Reset returns m to its zero state, but keeps its buffers.
func (m *Merger) Reset() { *m = Merger{inputs: m.inputs[:0], nodes: m.nodes, Key: m.Key} }

// GetWinnerIndex returns the index of the input that has the current entry.
func (m *Merger) GetWinnerIndex() int { return m.nodes[0].getInputIndex() }

// GetWinningCursor returns the cursor of that input.
func (m *Merger) GetWinningCursor() Cursor { return m.inputs[m.GetWinnerIndex()].Cursor }

// Advance moves from an entry to the next, which has a greater key unless KeepsDuplicates is set.
func (m *Merger) Advance() {
	if invariants.Enabled {
		m.checkDuplicates()
		defer m.checkOrder(bytes.Clone(m.Key))
	}
	nodes := m.nodes
	for winner := nodes[0]; ; {
		index := winner.getInputIndex()
		if m.inputs[index].Cursor.Advance() {
			winner = m.encodeInput(index)
		} else {
			winner, m.inputs[index].Entry = endCode, nil
		}
		for node := uint(len(nodes)+index) / 2; node > 0; node /= 2 {
			if other := nodes[node]; winner^other <= inputIndexMask {
				winner, nodes[node] = m.breakTie(winner, other)
			} else {
				winner, nodes[node] = min(winner, other), max(winner, other)
			}
		}
		if !winner.isEqualToBase() || m.KeepsDuplicates {
			m.setWinner(winner)
			return
		}
		duplicate, _ := m.inputs[winner.getInputIndex()].loadValue()
		m.SkippedDigest.AddEntry(m.Key, duplicate)
	}
}

func (m *Merger) setWinner(winner orderCode) {
	if winner == endCode {
		m.HasEntry = false
		return
	}
	e := m.inputs[winner.getInputIndex()].Entry
	m.nodes[0], m.Value = winner, e.Value
	m.Key = append(m.Key[:e.SharedLength], e.Suffix...)
	if winner.getOffset() <= m.upperMatchedLength {
		length := crbytes.CommonPrefix(m.Key, m.upper)
		m.upperMatchedLength, m.HasEntry = length, bytes.Compare(m.Key[length:], m.upper[length:]) < 0
	}
	if e.DeferredValue != nil && m.HasEntry {
		m.Value, m.HasEntry = e.DeferredValue.LoadValue()
	}
}

// CountMergeable returns how many of the last runs, in descending order of size,
// are together at least growth times as large as each of them. Merging only such
// runs rewrites an entry a logarithmic number of times.
func CountMergeable(runCount int, growth int64, getSize func(index int) int64) (count int) {
	var total int64
	for index := runCount - 1; index >= 0; index-- {
		size := getSize(index)
		if total += size; total >= growth*size && index < runCount-1 {
			count = runCount - index
		}
	}
	return count
}
