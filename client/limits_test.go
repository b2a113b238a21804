package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
)

// Failure: the compressed rows fit one request, whose decoded row keys the store refuses.
func TestTransactionWithLongCommonPrefixCommits(t *testing.T) {
	const rowCount, rowLength = 5000, 16000
	c := clustertest.Start(t, clustertest.Options{StoreCount: 1}).NewClient()
	getKey := func(index int) client.Key { return newKey(fmt.Sprintf("%0*d", rowLength, index)) }
	_, err := commitWrites(t, c, func(transaction client.ReadWriter) {
		for index := range rowCount {
			transaction.Add(getKey(index), 1)
		}
	})
	require.NoError(t, err)
	sum, err := beginTransaction(t, c).Sum(t.Context(), getKey(rowCount-1))
	require.NoError(t, err)
	require.Equal(t, []int64{1}, sum.Values)
}

// Failure: the framing of the responses counts toward the limit.
func TestBatchGetReturnsExactlyItsLimit(t *testing.T) {
	const valueLength = 1 << 20
	c := clustertest.Start(t, clustertest.Options{StoreCount: 1}).NewClient()
	_, err := commitWrites(t, c, func(transaction client.ReadWriter) { transaction.Set(newKey("large"), make([]byte, valueLength)) })
	require.NoError(t, err)
	cells, err := beginTransaction(t, c).BatchGet(t.Context(), slices.Repeat([]client.Key{newKey("large")}, client.MaxBatchReadBytes/valueLength))
	require.NoError(t, err)
	require.Len(t, cells[len(cells)-1].Value, valueLength)
}
