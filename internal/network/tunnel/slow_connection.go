package tunnel

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/rpc"
)

// pingMargin is how long a ping has before a probe starts, and again after the probe's answer. So a node
// that resumes, and answers both at once, keeps its connection. Twice this is below the timeouts of calls.
const pingMargin = 500 * time.Millisecond

// CheckConnection closes client's transport if a new connection on the same path overtakes a ping on it, as
// when one of several routes is congested. It follows a timeout, or is repeated for a client without calls.
// A transport on which the ping waits behind a large message stays open.
func (t *Table) CheckConnection(client *grpc.ClientConn) {
	l := t.findLink(rpc.GetAddress(client))
	if l == nil {
		return
	}
	if _, isRunning := t.checkedClients.LoadOrStore(client, nil); isRunning {
		return
	}
	ctx, cancel := context.WithCancel(t.ctx)
	var isOvertaken atomic.Bool
	go func() {
		defer cancel()
		isOvertaken.Store(rpc.Sleep(ctx, pingMargin) == nil && t.probePath(ctx, l.path.Load().peerAddress, l.address) == nil && rpc.Sleep(ctx, pingMargin) == nil)
	}()
	go func() {
		defer t.checkedClients.Delete(client)
		defer cancel()
		if transport := rpc.FindUnresponsiveTransport(ctx, client); transport != nil && isOvertaken.Load() {
			t.logger.Warn("connection is slower than a new one; replacing it", "address", l.address)
			_ = transport.Close()
		}
	}()
}
