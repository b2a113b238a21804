package pb

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTaggedTimestampsAreNeverAllocated(t *testing.T) {
	const base = 7 << TimestampCounterBits
	for _, c := range []struct{ first, count, expected uint64 }{
		{0, 1, 0}, {0, 0x20000, 0}, {1, 0x20000, 0x30000}, {0x1ffff, 1, 0x1ffff}, {0x1ffff, 2, 0x30000},
		{0x20000, 1, 0x30000}, {0x2ffff, 1, 0x30000}, {0x30000, 0x30000, 0x30000}, {0x3ffff, 0x30000, 0x70000},
	} {
		first := SkipTaggedTimestamps(base+c.first, c.count)
		require.Equal(t, base+c.expected, first, "%+v", c)
		for _, timestamp := range []uint64{first, first + c.count - 1} {
			_, isTagged := GetTimestampTag(timestamp)
			require.False(t, isTagged, "%+v", c)
		}
	}
	for minimum, expected := range map[uint64]uint64{0: 0x2abcd, 0x2abcd: 0x2abcd, 0x2abce: 0x6abcd} {
		timestamp := GetNextTaggedTimestamp(base+minimum, 0xabcd)
		tag, isTagged := GetTimestampTag(timestamp)
		require.Equal(t, []any{base + expected, uint16(0xabcd), true}, []any{timestamp, tag, isTagged})
	}
}
