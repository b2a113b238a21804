package routing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/proto/pb"
)

// ErrIncompatibleCluster reports that every coordinator has a protocol version or TLS
// settings that do not match those of this process.
var ErrIncompatibleCluster = errors.New("cannot use any coordinator")

// CoordinatorClient calls the coordinators' leader, and follows the history in its responses. It is safe
// for concurrent use.
type CoordinatorClient struct {
	// ctx is the lifetime of all layers.
	ctx          context.Context
	cancel       context.CancelCauseFunc
	links        *tunnel.Table
	dialOptions  []grpc.DialOption
	coordinators *coordinators
	history      knownHistory
	timeline     knownTimeline
}

// CoordinatorCaller is a CoordinatorClient, or a layer that embeds one.
type CoordinatorCaller interface{ getCoordinatorClient() *CoordinatorClient }

func (c *CoordinatorClient) getCoordinatorClient() *CoordinatorClient { return c }

// connect initializes c. Its connections open on first use.
func (c *CoordinatorClient) connect(addresses []string, dialOptions []grpc.DialOption) (err error) {
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.links = tunnel.NewTable(c.ctx, dialOptions)
	c.dialOptions = c.links.GetDialOptions()
	if c.coordinators, err = dialCoordinators(addresses, c.dialOptions); err != nil {
		c.cancel(err)
		return err
	}
	c.timeline.current.Store(&Timeline{})
	go c.reportLinkFaults()
	return nil
}

func newBackoff() rpc.Backoff {
	return rpc.Backoff{Initial: 2 * time.Millisecond, Max: 100 * time.Millisecond}
}

// wait sleeps before a retry, or returns why there is to be none.
func (c *CoordinatorClient) wait(ctx context.Context, backoff *rpc.Backoff) error {
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	return backoff.Wait(ctx)
}

// coordinators finds the leader of the coordinator group by trying each in turn.
type coordinators struct {
	connections []*grpc.ClientConn
	// listHash identifies the set of addresses.
	listHash    uint64
	leaderIndex atomic.Int64
	// answeringLeader is the connection at leaderIndex, once that has given a final answer.
	answeringLeader atomic.Pointer[grpc.ClientConn]
	// isSilent is indexed like connections. See markSilent.
	isSilent []atomic.Bool
	// lastRefusal is the latest ErrIncompatibleCluster.
	lastRefusal atomic.Pointer[error]
}

func dialCoordinators(addresses []string, options []grpc.DialOption) (*coordinators, error) {
	if len(addresses) == 0 {
		return nil, errors.New("no coordinator address is configured")
	}
	c := &coordinators{listHash: hashAddresses(addresses), isSilent: make([]atomic.Bool, len(addresses))}
	for _, address := range addresses {
		connection, err := rpc.Dial(address, options)
		if err != nil {
			c.close()
			return nil, err
		}
		c.connections = append(c.connections, connection)
	}
	return c, nil
}

func (c *coordinators) close() {
	for _, connection := range c.connections {
		_ = connection.Close()
	}
}

// tryEach calls attempt on each coordinator, the last known leader first, until
// one gives a final answer. A refusal by all of them is final too.
func (c *coordinators) tryEach(attempt func(*grpc.ClientConn) error) (isFinal bool, err error) {
	// Concurrent callers move leaderIndex, so one coordinator can be tried twice.
	var refusedIndexes []int64
	var lastReason string
	for range c.connections {
		index := c.leaderIndex.Load()
		if c.isSilent[index].Load() {
			err = errCoordinatorSilent
		} else {
			err = attempt(c.connections[index])
		}
		if code := status.Code(err); err == nil || code == codes.FailedPrecondition || code == codes.NotFound {
			if c.leaderIndex.Load() == index {
				c.answeringLeader.Store(c.connections[index])
			}
			return true, err
		}
		if reason, isRefusal := rpc.GetRefusal(err); isRefusal && !slices.Contains(refusedIndexes, index) {
			refusedIndexes, lastReason = append(refusedIndexes, index), reason
		}
		c.answeringLeader.CompareAndSwap(c.connections[index], nil)
		c.leaderIndex.CompareAndSwap(index, (index+1)%int64(len(c.connections)))
	}
	if len(refusedIndexes) < len(c.connections) {
		return false, err
	}
	refusal := fmt.Errorf("%w: %s", ErrIncompatibleCluster, lastReason)
	c.lastRefusal.Store(&refusal)
	return true, refusal
}

// CallCoordinator calls a method of the coordinator's leader, retrying through
// failovers until ctx ends. The call must be safe to repeat.
func CallCoordinator[Request, Response any](ctx context.Context, caller CoordinatorCaller,
	method func(pb.CoordinatorClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	c := caller.getCoordinatorClient()
	for backoff := newBackoff(); ; {
		response, isFinal, err := tryCoordinators(ctx, c, method, request)
		if isFinal {
			return response, err
		}
		if cause := c.wait(ctx, &backoff); cause != nil {
			return response, fmt.Errorf("no coordinator answered (last error: %s): %w", status.Convert(err).Message(), cause)
		}
	}
}

func tryCoordinators[Request, Response any](ctx context.Context, c *CoordinatorClient,
	method func(pb.CoordinatorClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, isFinal bool, err error) {
	if ctx.Err() != nil {
		return response, false, ctx.Err()
	}
	if c.ctx.Err() != nil {
		return response, true, context.Cause(c.ctx)
	}
	isFinal, err = c.coordinators.tryEach(func(connection *grpc.ClientConn) (err error) {
		timeline := c.GetTimeline()
		err = c.attemptWhileLive(ctx, connection, func(ctx context.Context) (err error) {
			ctx = rpc.WithHeaderID(ctx, ClusterHeader, c.GetClusterID())
			response, err = method(pb.NewCoordinatorClient(connection), ctx, request)
			return err
		})
		if status.Code(err) == codes.DeadlineExceeded && ctx.Err() == nil {
			c.links.ReportStall(rpc.GetAddress(connection))
			c.links.CheckConnection(connection)
			c.markSilent(connection)
		}
		if historyError := c.learnHistory(timeline, findHistory(response, err)); historyError != nil {
			response, err = *new(Response), historyError
		}
		return err
	})
	if cause := context.Cause(c.ctx); errors.Is(cause, ErrClusterReplaced) {
		return *new(Response), true, cause
	}
	return response, isFinal, err
}
