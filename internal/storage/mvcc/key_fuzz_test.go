package mvcc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

func FuzzKeys(f *testing.F) {
	f.Add([]byte("row\x00\x01"), []byte("row\x01"), uint64(7))
	f.Fuzz(func(t *testing.T, first, second []byte, timestamp uint64) {
		encodeKey := func(row, column []byte) dataKey {
			return appendVersion(appendColumnPrefix(nil, row, rowcodec.FamilyCell, column), timestamp, kindValue)
		}
		key := encodeKey(first, second)
		require.Equal(t, []any{string(first), rowcodec.FamilyCell, timestamp}, []any{string(DecodeRow(key)), key.getFamily(), key.getTimestamp()})
		require.Equal(t, bytes.Compare(first, second), bytes.Compare(key, encodeKey(second, first)))

		decoded := decodeNotificationKey(EncodeNotificationKey(Notification{Observer: string(second), Row: first, Timestamp: timestamp}))
		require.Equal(t, []any{string(first), string(second), timestamp}, []any{string(decoded.Row), decoded.Observer, decoded.Timestamp})
	})
}

func FuzzVector(f *testing.F) {
	f.Add(rowcodec.Vector{1, -300, 0, 1 << 62}.AppendEncoded(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		vector := rowcodec.Vector{}.AddEncoded(encoded).Trim()
		require.Equal(t, vector, rowcodec.Vector{}.AddEncoded(vector.AppendEncoded(nil)))
	})
}
