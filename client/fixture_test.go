package client_test

import (
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
)

const (
	// testTimeout only ends a test that has failed.
	testTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

func startClient(t *testing.T) *client.Client {
	t.Helper()
	return clustertest.Start(t, clustertest.Options{}).NewClient()
}

func newKey(row string) client.Key { return client.Key{Table: "t", Row: row, Column: "c"} }

func beginTransaction(t *testing.T, c *client.Client) *client.Transaction {
	t.Helper()
	transaction, err := c.Begin(t.Context())
	require.NoError(t, err)
	return transaction
}

// commitWrites runs write in a transaction without retries.
func commitWrites(t *testing.T, c *client.Client, write func(client.ReadWriter)) (client.Timestamp, error) {
	t.Helper()
	transaction := beginTransaction(t, c)
	write(transaction)
	return transaction.Commit(t.Context())
}

func collectResults[T any](t require.TestingT, results iter.Seq2[T, error]) (collected []T) {
	for result, err := range results {
		require.NoError(t, err)
		collected = append(collected, result)
	}
	return collected
}
