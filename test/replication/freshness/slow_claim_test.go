package freshness

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the claim expires before its worker can renew it, so an overloaded store reads its rows again.
func TestClaimOutlastsSlowReadOfItsCells(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const rowCount = 2
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		subscription := client.Subscription{Observer: "slow", Table: fixture.TableName, Column: fixture.PlainColumn}
		require.NoError(t, f.Client.Subscribe(f.Ctx, subscription))
		for index := range rowCount {
			f.SetCell(fmt.Sprint("a", index), strings.Repeat("x", 8<<10))
		}
		// A split moves the rows from memory to a run file.
		f.SplitShard("m")
		f.AttachDiskFault(f.StoreNodes[0]).DelayOperations(func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpFileReadAt && fixture.IsRunFile(operation.Path)
		}, 2*timing.ClaimTTL)
		worker, storeID := workerclient.New(f.Client), workerclient.StoreID(f.GetStoreID(f.StoreNodes[0]))
		f.SetCell("z", "the store serves again")
		// The restarted leader withholds its inherited rows at first.
		time.Sleep(2 * timing.ClaimGracePeriod)
		round, err := worker.BeginRound(f.Ctx)
		require.NoError(t, err)

		startTime := time.Now()
		claim, err := round.ClaimRows(f.Ctx, storeID, subscription, rowCount+1, []string{fixture.PlainColumn})
		require.NoError(t, err)
		defer claim.Finish()
		require.Len(t, claim.Rows, rowCount+1)
		require.Greater(t, time.Since(startTime), timing.ClaimTTL)
		duplicate, err := worker.ClaimRows(f.Ctx, storeID, subscription, rowCount)
		require.NoError(t, err)
		require.Nil(t, duplicate)
	})
}
