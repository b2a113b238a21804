package ranking

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// The tables sort after those of the first stage, and start their own shards, so that the locks
// of the second stage never hold back the stable timestamp of a first-stage view.
const (
	anchorTable      = "xa"
	cursorTable      = "xb"
	clusterTable     = "xc"
	domainTable      = "xd"
	pairTargetTable  = "xm"
	anchorOrderTable = "xo"
	// PairTable has a row for each pair of a target domain and a source domain.
	PairTable = "xp"
	rankTable = "xr"
	// TargetTable has a row for each URL that has an external link or an indexed version.
	TargetTable = "xt"
	updateTable = "xu"
)

// Tables lists the tables of this package in ascending order, except for cursorTable, which has only hints.
var Tables = []string{anchorTable, clusterTable, domainTable, pairTargetTable, anchorOrderTable, PairTable, rankTable, TargetTable, updateTable}

// HasTable reports whether name is one of Tables.
func HasTable(name []byte) bool { return slices.Contains(Tables, schema.AliasString(name)) }

// CountedColumn marks the rows of schema.PageTable that the views include during PhaseFilling.
const CountedColumn = "r"

func buildKey(table, row string) client.Key {
	return client.Key{Table: table, Row: row, Column: schema.ValueColumn}
}

func buildKeys(table string, rows []string) []client.Key {
	keys := make([]client.Key, len(rows))
	for index, row := range rows {
		keys[index] = buildKey(table, row)
	}
	return keys
}

// joinParts returns first, preceded by its length, and second. first has under 16 KiB. A separator
// byte 0 or 1 would make all rows with one first part share a Bloom filter entry, and the read
// of a new row of a popular target would then decode a block of every file.
func joinParts(first, second string) string {
	return schema.AliasString(appendParts(make([]byte, 0, partLengthBytes+len(first)+len(second)), first, second))
}

const partLengthBytes = 2

func appendParts(row []byte, first, second string) []byte {
	return append(append(append(row, 0x80|byte(len(first)>>7), 0x80|byte(len(first))), first...), second...)
}

// splitParts inverts joinParts.
func splitParts(joined string) (first, second string, isValid bool) {
	if len(joined) < 2 || joined[0]&joined[1]&0x80 == 0 {
		return "", "", false
	}
	end := 2 + int(joined[0]&0x7f)<<7 + int(joined[1]&0x7f)
	if end > len(joined) {
		return "", "", false
	}
	return joined[2:end], joined[end:], true
}

// insertDomain inverts arena.removeDomain.
func insertDomain(shortened, domainName string) (url string, isValid bool) {
	before, after, isValid := splitParts(shortened)
	url = before + domainName + after
	return url, isValid && schema.IsValidURL(url) && strings.Index(url, domainName) == len(before)
}

// minOrderedAnchorLinks keeps most anchors out of anchorOrderTable. Those with one link are
// already in their order in anchorTable.
const minOrderedAnchorLinks = 2

// buildAnchorOrderRow returns the row of an anchor in anchorOrderTable, or "" if it has none.
func buildAnchorOrderRow(targetRow, anchor string, linkCount int64) string {
	if linkCount < minOrderedAnchorLinks {
		return ""
	}
	return joinParts(targetRow, string(binary.BigEndian.AppendUint64(nil, ^uint64(linkCount)))+anchor)
}

func decodeAnchorOrderRow(row string) (targetRow, anchor string, linkCount int64, isValid bool) {
	targetRow, rest, isValid := splitParts(row)
	if !isValid || len(rest) < 8 {
		return "", "", 0, false
	}
	return targetRow, rest[8:], int64(^binary.BigEndian.Uint64([]byte(rest[:8]))), true
}

// rankedList is the first byte of a row of rankTable. Two bytes of the inverted tier follow, which
// complete the row's position, and then the name of the item.
type rankedList byte

const (
	absentURLList  rankedList = 'a'
	clusterList    rankedList = 'c'
	domainList     rankedList = 'd'
	fetchedURLList rankedList = 'f'
	goneURLList    rankedList = 'g'

	positionBytes = 3
)

// Below minInexactTier, a tier is a score. From there on it is a score with tierBits significant bits.
// If all rows had exact scores, each of the first of a list would move in every run, and a query would
// step over all their tombstones.
const (
	exactScoreBits = 6
	minInexactTier = 1 << exactScoreBits
	tierBits       = 4
)

// buildPosition returns the start of the rows of list that have the tier of score, or "" if score is not positive.
func buildPosition(list rankedList, score int64) string {
	if score <= 0 {
		return ""
	}
	tier := int(score)
	if bitCount := bits.Len64(uint64(score)); bitCount > exactScoreBits {
		const tiersPerDoubling = 1 << (tierBits - 1)
		tier = minInexactTier + (bitCount-exactScoreBits-1)*tiersPerDoubling + int(score>>(bitCount-tierBits)) - tiersPerDoubling
	}
	inverted := ^uint16(tier)
	return string([]byte{byte(list), byte(inverted >> 8), byte(inverted)})
}

// getTier returns the tier of a position, or of a row that starts with one.
func getTier(position string) uint16 { return ^(uint16(position[1])<<8 | uint16(position[2])) }

// buildRankRow returns "" for the empty position.
func buildRankRow(position, name string) string {
	if position == "" {
		return ""
	}
	return position + name
}

// domainSeparator is between the domain and the URL in the name of a ranked URL.
const domainSeparator = "\x00"
