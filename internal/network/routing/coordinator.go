package routing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// ErrIncompatibleCluster reports that every coordinator has a protocol version or TLS
// settings that do not match those of this process.
var ErrIncompatibleCluster = errors.New("cannot use any coordinator")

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
func CallCoordinator[Request, Response any](ctx context.Context, r *Router,
	method func(pb.CoordinatorClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	for backoff := newBackoff(); ; {
		response, isFinal, err := tryCoordinators(ctx, r, method, request)
		if isFinal {
			return response, err
		}
		if cause := r.wait(ctx, &backoff); cause != nil {
			return response, fmt.Errorf("no coordinator answered (last error: %s): %w", status.Convert(err).Message(), cause)
		}
	}
}

func tryCoordinators[Request, Response any](ctx context.Context, r *Router,
	method func(pb.CoordinatorClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, isFinal bool, err error) {
	if ctx.Err() != nil {
		return response, false, ctx.Err()
	}
	if r.ctx.Err() != nil {
		return response, true, context.Cause(r.ctx)
	}
	isFinal, err = r.coordinators.tryEach(func(connection *grpc.ClientConn) (err error) {
		timeline := r.GetTimeline()
		err = r.attemptWhileLive(ctx, connection, func(ctx context.Context) (err error) {
			response, err = method(pb.NewCoordinatorClient(connection), rpc.WithHeaderID(ctx, ClusterHeader, r.history.clusterID.Load()), request)
			return err
		})
		if status.Code(err) == codes.DeadlineExceeded && ctx.Err() == nil {
			r.links.ReportStall(rpc.GetAddress(connection))
			r.links.CheckConnection(connection)
			r.markSilent(connection)
		}
		if historyError := r.learnHistory(timeline, findHistory(response, err)); historyError != nil {
			response, err = *new(Response), historyError
		}
		return err
	})
	if cause := context.Cause(r.ctx); errors.Is(cause, ErrClusterReplaced) {
		return *new(Response), true, cause
	}
	return response, isFinal, err
}
