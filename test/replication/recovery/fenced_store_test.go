package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: two stores that were only cut off keep their quorum after their shard is recovered
// without them. A client that still reaches them commits there, and the commit is lost.
func TestClientCommitsNothingOnStoresThatRecoveryHasFenced(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		cutOff := f.StoreNodes[:2]
		f.TransferLeader(fixture.LeftRow, cutOff[0])
		f.SetCell(fixture.LeftRow, "old")
		f.Workload.VerifyReplicas()
		isCutOff := func(name string) bool { return name == cutOff[0].Name || name == cutOff[1].Name }
		reconnect := f.AddFilter(func(m fixture.Message) bool {
			return isCutOff(m.From) != isCutOff(m.To) && !strings.HasPrefix(m.From, "client")
		})
		for _, store := range cutOff {
			f.DeclareLost(store)
		}
		f.RetryUntilSuccess("recover the shard", func() error {
			_, err := salvage.Run(f.Ctx, f.Router)
			return err
		})
		f.SetCell(fixture.LeftRow, "new")

		reconnect()
		for _, store := range cutOff {
			require.ErrorContains(t, f.WaitForExit(store), "recovered without")
		}
		require.Equal(t, "new", f.GetCell(fixture.LeftRow))
	})
}
