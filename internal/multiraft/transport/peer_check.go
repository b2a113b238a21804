package transport

import (
	"context"

	"google.golang.org/grpc/connectivity"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// peerCheckTimeout is short, so that a connection that times out does not count as refused.
const peerCheckTimeout = timing.RaftHeartbeatInterval

// CheckPeer opens a connection to a node in the background, and calls onRefusal if that fails
// within peerCheckTimeout.
func (t *Transport) CheckPeer(nodeID uint64, onRefusal func()) {
	connection, err := t.Dial(nodeID)
	if err != nil {
		return
	}
	go func() {
		defer connection.Close()
		ctx, cancel := context.WithTimeout(t.ctx, peerCheckTimeout)
		defer cancel()
		connection.Connect()
		for state := connectivity.Idle; state != connectivity.Ready && connection.WaitForStateChange(ctx, state); {
			if state = connection.GetState(); state == connectivity.TransientFailure {
				onRefusal()
				return
			}
		}
	}()
}
