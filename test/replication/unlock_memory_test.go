package replication

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
)

// Failure: a committed transaction keeps its write buffer until its rows are unlocked, and
// the client begins any number of further ones meanwhile.
func TestClientBoundsTheBuffersOfTransactionsThatAreUnlocking(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const transactionCount, valueBytes = 8, 8 << 20
		f := startFixture(t, clustertest.Options{StoreCount: 1})
		f.setCell(leftRow, "value")
		allowUnlocks := f.addFilter(func(m message) bool { return m.from == "client" && m.request.GetResolve() != nil })
		// No unlock times out within this time.
		ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
		defer cancel()
		bufferedBytes := 0
		for index := range transactionCount {
			if _, err := f.client.Update(ctx, func(transaction client.ReadWriter) error {
				for _, row := range []string{leftRow, rightRow} {
					transaction.Set(client.Key{Table: tableName, Row: fmt.Sprint(row, index), Column: plainColumn}, make([]byte, valueBytes/2))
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
