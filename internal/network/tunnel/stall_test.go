package tunnel_test

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/proto/pb"
)

// timingOutConnection ends at a read above the usual MTU, as the kernel ends one whose data
// is never acknowledged.
type timingOutConnection struct {
	net.Conn
	hasWrongMTU *atomic.Bool
}

func (c timingOutConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 1500 && c.hasWrongMTU.Load() {
		return 0, syscall.ETIMEDOUT
	}
	return byteCount, err
}

func TestLinkWithWrongMTUIsReroutedUntilLargePacketsPass(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, 2, nil, nil)
		host, hasWrongMTU := f.network.NewHost("limited-client"), new(atomic.Bool)
		f.table = f.newTable(nil, tunnel.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := host.Dial(ctx, address)
			if err != nil || address != targetAddress {
				return connection, err
			}
			return timingOutConnection{connection, hasWrongMTU}, nil
		}))
		f.target = pb.NewCoordinatorClient(f.dialNode(targetAddress))
		hasWrongMTU.Store(true)
		require.NoError(t, f.callTargetFor(rerouteTimeout))
		for range 20 {
			require.NoError(t, f.callTargetFor(500*time.Millisecond))
			require.Len(t, f.table.ListFaults(), 1)
		}
		hasWrongMTU.Store(false)
		require.NoError(t, f.callTargetFor(8*time.Second))
		require.Empty(t, f.table.ListFaults())
	})
}
