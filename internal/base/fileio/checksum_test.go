package fileio

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordDetectsEachFlippedBitAndTruncation(t *testing.T) {
	type record struct {
		Path     string
		RowCount int
	}
	expected := record{"a\nb", 1234}
	line, err := MarshalRecord(expected)
	require.NoError(t, err)
	var actual record
	for bitIndex := range 8 * len(line) {
		damaged := slices.Clone(line)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.ErrorIs(t, UnmarshalRecord(damaged, &actual), ErrChecksum, "bit %d", bitIndex)
	}
	for byteCount := range len(line) - 1 {
		require.ErrorIs(t, UnmarshalRecord(line[:byteCount], &actual), ErrChecksum, "%d bytes", byteCount)
	}
	require.ErrorIs(t, UnmarshalRecord([]byte(`{"Path":"a record without a checksum"}`), &actual), ErrChecksum)
	require.Zero(t, actual)
	require.NoError(t, UnmarshalRecord(line, &actual))
	require.Equal(t, expected, actual)

	_, err = MarshalRecord(struct{}{})
	require.ErrorContains(t, err, "JSON object with fields")
}
