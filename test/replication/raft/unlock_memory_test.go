package raft

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: a committed transaction keeps its write buffer until its rows are unlocked, and
// the client begins any number of further ones meanwhile.
func TestClientBoundsTheBuffersOfTransactionsThatAreUnlocking(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const transactionCount, valueBytes = 8, 8 << 20
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		f.SetCell(fixture.LeftRow, "value")
		allowUnlocks := f.AddFilter(func(m fixture.Message) bool { return m.From == "client" && m.Request.GetResolve() != nil })
		// No unlock times out within this time.
		ctx, cancel := context.WithTimeout(f.Ctx, 3*time.Second)
		defer cancel()
		bufferedBytes := 0
		for index := range transactionCount {
			if _, err := f.Client.Update(ctx, func(transaction client.ReadWriter) error {
				for _, row := range []string{fixture.LeftRow, fixture.RightRow} {
					transaction.Set(client.Key{Table: fixture.TableName, Row: fmt.Sprint(row, index), Column: fixture.PlainColumn}, make([]byte, valueBytes/2))
				}
				return nil
			}); err == nil {
				bufferedBytes += valueBytes
			}
		}
		allowUnlocks()
		require.Equal(t, 32<<20, bufferedBytes)
	})
}
