package shipping

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: after a loss of only the coordinators, two thirds of the data cross the network.
func TestRecoveredStoresReuseTheirFiles(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		f.writeTwoShards()
		time.Sleep(settleDuration)
		var sentBytes atomic.Int64
		f.AddFilter(func(m fixture.Message) bool {
			sentBytes.Add(int64(len(m.FileChunk.GetData())))
			return false
		})
		f.Recover(f.StoreNodes...)
		time.Sleep(settleDuration)
		f.requireRowsOnRunningStores()
		storedBytes := 0
		for _, value := range f.values {
			storedBytes += len(value)
		}
		require.Less(t, int(sentBytes.Load()), storedBytes/2)
	})
}
