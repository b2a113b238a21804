package node

import (
	"context"
	"errors"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
)

const (
	readinessPollInterval = 100 * time.Millisecond
)

// ErrAborted is a cause for the end of Run's context that skips the leadership transfers. The node's
// groups then hold elections.
var ErrAborted = errors.New("node is stopped without leadership transfers")

// IsStopping reports whether the shutdown has begun.
func (n *Node) IsStopping() bool { return n.isStopping.Load() }

// stopRole ends roleContext after the leadership transfers. cause is that of Run's context.
func (n *Node) stopRole(roleContext context.Context, cause error) {
	n.isStopping.Store(true)
	if transferLeaders := n.transferLeaders.Load(); transferLeaders != nil && !errors.Is(cause, ErrAborted) {
		ctx, cancel := context.WithTimeout(roleContext, timing.ShutdownTransferTimeout)
		defer cancel()
		startTime := time.Now()
		(*transferLeaders)(ctx)
		n.Logger.Info("leadership transfers ended", "duration", time.Since(startTime), "is_timed_out", ctx.Err() != nil)
	}
	n.cancel(nil)
}

// CheckReadiness returns nil once the node has caught up, and until then what it waits
// for. It does not block.
func (n *Node) CheckReadiness() error {
	if result := n.readiness.Load(); result != nil {
		return *result
	}
	return errors.New("the node is starting")
}

// SetStartupWait makes cause the result of CheckReadiness, or restores the initial one if cause is nil.
// It must precede AwaitReadiness.
func (n *Node) SetStartupWait(cause error) {
	if cause == nil {
		n.readiness.Store(nil)
	} else {
		n.readiness.Store(&cause)
	}
}

// AwaitReadiness repeats check, for CheckReadiness, until it succeeds or ctx ends. Call
// it once the node serves.
func (n *Node) AwaitReadiness(ctx context.Context, check func() error) {
	// A client that has not reconnected could not reach a leader on this node.
	for delay := rpc.ReconnectTimeout; rpc.Sleep(ctx, delay) == nil; delay = readinessPollInterval {
		err := check()
		if waits := n.ListRecoveryWaits(); err != nil && len(waits) > 0 {
			err = errors.New(waits[0].Describe())
		}
		if err == nil {
			err = n.discardLostWrites()
		}
		if n.readiness.Store(&err); err == nil {
			n.Logger.Info("node has caught up")
			return
		}
	}
}
