package client_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
)

func TestBatchGetReturnsLargeValuesUpToItsLimit(t *testing.T) {
	t.Parallel()
	c := startClient(t)
	var keys []client.Key
	var values [][]byte
	var totalBytes int64
	for index, length := range []int{3 << 20, 0, 1 << 20, 1<<20 + 1, 10, 2 << 20} {
		keys, values = append(keys, newKey(fmt.Sprint(9-index))), append(values, bytes.Repeat([]byte{byte(index)}, length))
		totalBytes += int64(length)
		_, err := commitWrites(t, c, func(transaction client.ReadWriter) { transaction.Set(keys[index], values[index]) })
		require.NoError(t, err)
	}
	transaction := beginTransaction(t, c)
	cells, err := transaction.BatchGet(client.WithBatchReadLimit(t.Context(), totalBytes), append(keys, newKey("absent")))
	require.NoError(t, err)
	require.False(t, cells[len(keys)].Exists)
	const prefixBytes = 1<<20 + 2
	prefixes, err := transaction.BatchGetPrefixes(t.Context(), keys, prefixBytes)
	require.NoError(t, err)
	for index, value := range values {
		require.True(t, cells[index].Exists && bytes.Equal(value, cells[index].Value), "value %d", index)
		require.True(t, bytes.Equal(value[:min(len(value), prefixBytes)], prefixes[index].Value), "prefix %d", index)
	}
	_, err = transaction.BatchGet(client.WithBatchReadLimit(t.Context(), totalBytes-1), keys)
	require.ErrorIs(t, err, client.ErrTooLarge)
}
