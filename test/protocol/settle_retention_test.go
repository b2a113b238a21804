package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// The safe point passes the start of a long transaction well before its commit.
func TestSettleTellsUntilSafePointReachesCommitTimestamp(t *testing.T) {
	t.Parallel()
	for name, loseMessage := range map[string]requestInterceptor{"request lost": dropRequest, "response lost": loseResponse} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				f.setCells("garbage", "t:b")
				f.setCells("live", "t:b")
				commitTimestamps := make(chan uint64, 1)
				undetermined := f.runUndeterminedUpdate(func(request *pb.Request) responseInterceptor {
					select {
					case commitTimestamps <- request.GetDecide().CommitTimestamp:
					default:
					}
					return loseMessage(request)
				})
				commitTimestamp := <-commitTimestamps
				f.enableResolvers()
				f.advanceSafePoint(commitTimestamp - 1)
				f.waitUntil("garbage is collected", func() bool { return f.getEventCount("collected_keys") > 0 })

				timestamp, err := undetermined.Settle(f.ctx)
				if name == "request lost" {
					require.ErrorIs(t, err, client.ErrConflict)
					require.Empty(t, f.getValue("t:a"))
				} else {
					require.NoError(t, err)
					require.EqualValues(t, commitTimestamp, timestamp)
				}
			})
		})
	}
}
