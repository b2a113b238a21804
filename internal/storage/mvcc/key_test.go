package mvcc

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

// generateText yields short strings of the terminator, the escape, the bytes next
// to them, the family bytes and the greatest byte.
func generateText(minLength int) *rapid.Generator[[]byte] {
	return rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 'c', 'n', 'o', 0xff}), minLength, 3)
}

var timestampGenerator = rapid.SampledFrom([]uint64{0, 1, 2, 0xff, 0x100, 1 << 56, math.MaxUint64 - 1, math.MaxUint64})

type keyParts struct {
	row, column []byte
	family      rowcodec.Family
	timestamp   uint64
	kind        kind
}

var keyPartsGenerator = rapid.Custom(func(t *rapid.T) keyParts {
	return keyParts{
		row: generateText(0).Draw(t, "row"), column: generateText(0).Draw(t, "column"),
		family:    rapid.SampledFrom([]rowcodec.Family{rowcodec.FamilyCell, rowcodec.FamilyCounter, familyOutcome}).Draw(t, "family"),
		timestamp: timestampGenerator.Draw(t, "timestamp"), kind: kind(rapid.IntRange(0, int(kindTombstone)).Draw(t, "kind")),
	}
})

func (p keyParts) encode() dataKey {
	return appendVersion(appendColumnPrefix(nil, p.row, p.family, p.column), p.timestamp, p.kind)
}

func TestDataKeysSortByPartsWithNewestFirst(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOfN(keyPartsGenerator, 30, 60).Draw(t, "keys")
		for _, a := range keys {
			for _, b := range keys {
				expected := cmp.Or(bytes.Compare(a.row, b.row), cmp.Compare(a.family, b.family), bytes.Compare(a.column, b.column),
					cmp.Compare(b.timestamp, a.timestamp), cmp.Compare(a.kind, b.kind))
				if actual := bytes.Compare(a.encode(), b.encode()); actual != expected {
					t.Fatalf("keys %v and %v compare as %d, expected %d", a, b, actual, expected)
				}
				if isBelow := bytes.Compare(a.encode(), KeyspaceData.GetBound(b.row)) < 0; isBelow != (bytes.Compare(a.row, b.row) < 0) {
					t.Fatalf("key %v is on the wrong side of the bound of row %q", a, b.row)
				}
			}
		}
	})
}

func TestKeysRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		parts := keyPartsGenerator.Draw(t, "parts")
		key := parts.encode()
		column, _ := cutEscaped(key[getRowPrefixLength(key)+1:])
		require.Equal(t, parts, keyParts{DecodeRow(key), column, key.getFamily(), key.getTimestamp(), key.getKind()})
		require.Equal(t, KeyspaceData.GetBound(parts.row), []byte(key[:getRowPrefixLength(key)]))

		group := parts.row
		if index := slices.IndexFunc(group, func(character byte) bool { return character <= 1 }); index >= 0 {
			group = group[:index]
		}
		require.Equal(t, 1+len(group)+1, Schema.GetGroupLength(key))

		notification := Notification{Observer: string(parts.column), Row: parts.row, Timestamp: parts.timestamp}
		require.Equal(t, notification, decodeNotificationKey(EncodeNotificationKey(notification)))
	})
}

func TestGetSuccessorLeavesItsArgumentIntact(t *testing.T) {
	buffer := []byte("ab")
	require.Equal(t, []byte("a\x00"), rowcodec.GetSuccessor(buffer[:1]))
	require.Equal(t, []byte("ab"), buffer)
}
