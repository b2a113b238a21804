package protocol_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// A gateway's transaction times out during an election. Its locks must not wait for the
// stores' resolvers, which this fixture disables.
func TestClientUnlocksCommitThatOutlivesItsContext(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l")
		for index, loseMessage := range []requestInterceptor{dropRequest, loseResponse} {
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			c := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
				if !isCommit(request) || ctx.Err() != nil {
					return nil
				}
				cancel()
				return loseMessage(request)
			}))
			_, err := c.Update(ctx, func(transaction client.ReadWriter) error {
				transaction.Add(parseKey("t:a"), 1)
				transaction.Add(parseKey("t:m"), 1)
				return nil
			})
			require.ErrorIs(t, err, client.ErrUndetermined)
			f.waitForAllStable()
			require.EqualValues(t, index+1, f.getSum("t:m"))
		}
	})
}
