package lsm

import (
	"bytes"
	"math"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
)

// entry is the key and value at a cursor, which are valid until it moves.
//
// The key is the first sharedLength bytes of a base, and then suffix. The base is the
// cursor's previous key, or the key of its seek. Any key between the base and this one
// has the same first bytes, and so serves as well. Hence no cursor keeps a key: a merger
// has only that of its last entry, which is such a base for all of its inputs.
type entry struct {
	sharedLength  int
	suffix, value []byte
}

// compareWithTarget reports whether the key is below target. It steps through ascending
// keys without decoding them: matchedLength is the length of the common prefix of target
// and the previous key, which was below it, and the result has that of this key.
func (e *entry) compareWithTarget(target []byte, matchedLength int) (nextMatchedLength int, isBelow bool) {
	if e.sharedLength > matchedLength {
		return matchedLength, true
	}
	rest := target[e.sharedLength:]
	length := crbytes.CommonPrefix(e.suffix, rest)
	return e.sharedLength + length, length < len(rest) && (length == len(e.suffix) || e.suffix[length] < rest[length])
}

// seekTarget selects the keys [key, upper). A nil upper is no bound.
type seekTarget struct {
	key, upper []byte
	// group is nil unless those keys are all in that group.
	group     []byte
	groupHash uint64
	// defersOlderRuns is set by Iterator.SeekVersion.
	defersOlderRuns bool
}

// cursor is a position in one run. Both methods report whether it has an entry. It has
// all of the run's keys that the target selects, and possibly some after them.
type cursor interface {
	seek(target *seekTarget) bool
	advance() bool
}

// mergeInput has no entry once its cursor has ended.
type mergeInput struct {
	*entry
	cursor cursor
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

func (c orderCode) getInputIndex() int  { return int(c & inputIndexMask) }
func (c orderCode) getOffset() int      { return math.MaxInt32 - int(c>>(8+inputIndexBitCount)) }
func (c orderCode) isEqualToBase() bool { return c <= inputIndexMask }

// merger merges cursors into one ascending sequence. It is a tree of losers, in which
// most matches compare two integers and read no key.
type merger struct {
	inputs []mergeInput
	// nodes[0] is the winner. Any other node has the loser of its match, with the winner
	// of that match as its base. The leaf of an input is len(inputs) plus its index.
	nodes []orderCode

	keepsDuplicates bool

	hasEntry   bool
	key, value []byte

	upper []byte
	// upperMatchedLength is the length of the common prefix of key and upper, or -1
	// without a bound.
	upperMatchedLength int
}

// start moves to the first entry of inputs, which have just sought target.
func (m *merger) start(inputs []mergeInput, target *seekTarget) {
	if m.inputs, m.hasEntry = inputs, len(inputs) > 0; !m.hasEntry {
		return
	}
	m.key, m.upper, m.upperMatchedLength = append(m.key[:0], target.key...), target.upper, math.MaxInt
	if m.upper == nil {
		m.upperMatchedLength = -1
	}
	m.nodes = slices.Grow(m.nodes[:0], len(inputs))[:len(inputs)]
	m.setWinner(m.buildSubtree(1))
}

// addInput adds a cursor that has just sought target, whose key must be above all that
// the merger has left, and not above its entry.
func (m *merger) addInput(added mergeInput, target *seekTarget) {
	m.start(append(slices.DeleteFunc(m.inputs, func(input mergeInput) bool { return input.entry == nil }), added), target)
}

// buildSubtree returns the winner of the inputs below node.
func (m *merger) buildSubtree(node int) (winner orderCode) {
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

// encodeInput returns the code of an input's key with m.key as its base.
func (m *merger) encodeInput(index int) orderCode {
	e := m.inputs[index].entry
	base, length := m.key[e.sharedLength:], 0
	if len(base) > 0 && len(e.suffix) > 0 && base[0] == e.suffix[0] {
		length = crbytes.CommonPrefix(base, e.suffix)
	}
	return newOrderCode(index, e.sharedLength+length, e.suffix[length:])
}

// breakTie decides a match of equal codes by the rest of the keys.
func (m *merger) breakTie(first, second orderCode) (winner, loser orderCode) {
	if first.isEqualToBase() || first == endCode {
		return first, second
	}
	offset, firstEntry, secondEntry := first.getOffset(), m.inputs[first.getInputIndex()].entry, m.inputs[second.getInputIndex()].entry
	firstRest, secondRest := firstEntry.suffix[offset-firstEntry.sharedLength:], secondEntry.suffix[offset-secondEntry.sharedLength:]
	length := crbytes.CommonPrefix(firstRest, secondRest)
	if length == len(secondRest) || (length < len(firstRest) && secondRest[length] < firstRest[length]) {
		first, second, secondRest = second, first, firstRest
	}
	return first, newOrderCode(second.getInputIndex(), offset+length, secondRest[length:])
}

func (m *merger) getWinningCursor() cursor { return m.inputs[m.nodes[0].getInputIndex()].cursor }

// advance moves from an entry to the next, which has a greater key unless keepsDuplicates is set.
func (m *merger) advance() {
	nodes := m.nodes
	for winner := nodes[0]; ; {
		index := winner.getInputIndex()
		if m.inputs[index].cursor.advance() {
			winner = m.encodeInput(index)
		} else {
			winner, m.inputs[index].entry = endCode, nil
		}
		for node := uint(len(nodes)+index) / 2; node > 0; node /= 2 {
			if other := nodes[node]; winner^other <= inputIndexMask {
				winner, nodes[node] = m.breakTie(winner, other)
			} else {
				winner, nodes[node] = min(winner, other), max(winner, other)
			}
		}
		if !winner.isEqualToBase() || m.keepsDuplicates {
			m.setWinner(winner)
			return
		}
	}
}

func (m *merger) setWinner(winner orderCode) {
	if winner == endCode {
		m.hasEntry = false
		return
	}
	e := m.inputs[winner.getInputIndex()].entry
	m.nodes[0], m.value = winner, e.value
	m.key = append(m.key[:e.sharedLength], e.suffix...)
	if winner.getOffset() <= m.upperMatchedLength {
		length := crbytes.CommonPrefix(m.key, m.upper)
		m.upperMatchedLength, m.hasEntry = length, bytes.Compare(m.key[length:], m.upper[length:]) < 0
	}
}
