package routing

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// coordinatorTimeout is how long one coordinator has to answer before the next
// is tried.
const coordinatorTimeout = 1500 * time.Millisecond

// coordinators finds the leader of the coordinator group by trying each in turn.
type coordinators struct {
	connections []*grpc.ClientConn
	leaderIndex atomic.Int64
}

func dialCoordinators(addresses []string, options []grpc.DialOption) (*coordinators, error) {
	if len(addresses) == 0 {
		return nil, errors.New("no coordinator address is configured")
	}
	c := &coordinators{}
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
// one gives a final answer.
func (c *coordinators) tryEach(attempt func(*grpc.ClientConn) error) (isFinal bool, err error) {
	for range c.connections {
		index := c.leaderIndex.Load()
		err = attempt(c.connections[index])
		if code := status.Code(err); err == nil || code == codes.FailedPrecondition || code == codes.NotFound {
			return true, err
		}
		c.leaderIndex.CompareAndSwap(index, (index+1)%int64(len(c.connections)))
	}
	return false, err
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
	isFinal, err = r.coordinators.tryEach(func(connection *grpc.ClientConn) (err error) {
		attemptContext, cancel := context.WithTimeout(ctx, coordinatorTimeout)
		defer cancel()
		response, err = method(pb.NewCoordinatorClient(connection), attemptContext, request)
		return err
	})
	return response, isFinal, err
}
