package routing

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// livenessTimeout is the last part of each timing.CoordinatorCallTimeout, in which a coordinator that
	// has not answered a call must answer Identify.
	livenessTimeout = 500 * time.Millisecond
	// maxAttemptDuration bounds an attempt at a coordinator that does.
	maxAttemptDuration = 10 * timing.CoordinatorCallTimeout
	// leaderCheckInterval separates the checks whether another call has found a new leader.
	leaderCheckInterval = timing.RaftTick
	// maxSilentDuration outlasts an election.
	maxSilentDuration = timing.LeaderTimeout + 2*timing.ElectionTimeout
)

var (
	errLeaderChanged     = status.Error(codes.Unavailable, "another coordinator has answered as the leader")
	errCoordinatorSilent = status.Error(codes.Unavailable, "the coordinator has not answered since a call to it timed out")
)

// attemptWhileLive runs call for timing.CoordinatorCallTimeout, and longer for as long as the coordinator
// shows that it runs. With slow disks a commit outlasts that timeout, and so would each retry.
// A leader that cannot commit loses its term, which fails the call.
//
// The attempt also ends once another coordinator answers as the leader. Requests for timestamps have a
// shorter timeout, so they find the successor of a silent leader first.
func (c *CoordinatorClient) attemptWhileLive(
	ctx context.Context, connection *grpc.ClientConn, call func(context.Context,
	) error) error {
	attemptContext, cancel := context.WithTimeout(ctx, maxAttemptDuration)
	defer cancel()
	extension := c.getTimeoutExtension(connection)
	defer time.AfterFunc(leaderCheckInterval, func() {
		defer cancel()
		defer time.AfterFunc(timing.CoordinatorCallTimeout-livenessTimeout-leaderCheckInterval, func() {
			defer cancel()
			waitWhileLive(attemptContext, pb.NewCoordinatorClient(connection), extension)
		}).Stop()
		for !c.coordinators.hasOtherLeader(connection) {
			if rpc.Sleep(attemptContext, leaderCheckInterval) != nil {
				return
			}
		}
	}).Stop()
	switch err := call(attemptContext); {
	case status.Code(err) != codes.Canceled || ctx.Err() != nil || attemptContext.Err() == nil:
		return err
	case c.coordinators.hasOtherLeader(connection):
		return errLeaderChanged
	default:
		return status.FromContextError(context.DeadlineExceeded).Err()
	}
}

func (c *coordinators) hasOtherLeader(connection *grpc.ClientConn) bool {
	leader := c.answeringLeader.Load()
	return leader != connection && leader == c.connections[c.leaderIndex.Load()]
}

// waitWhileLive returns once the coordinator has failed to answer, or ctx has ended. extension is that of the link.
func waitWhileLive(ctx context.Context, client pb.CoordinatorClient, extension time.Duration) {
	for isCoordinatorLive(ctx, client, livenessTimeout+extension) {
		if rpc.Sleep(ctx, timing.CoordinatorCallTimeout-livenessTimeout) != nil {
			return
		}
	}
}

// isCoordinatorLive returns false only after timeout, or once ctx has ended.
func isCoordinatorLive(ctx context.Context, client pb.CoordinatorClient, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := client.Identify(ctx, &pb.Empty{})
	if err != nil {
		<-ctx.Done()
	}
	return err == nil
}

// markSilent makes calls pass over a coordinator that has timed out, until it answers Identify or for
// maxSilentDuration. Each round of the search for a new leader would otherwise wait for it again.
func (c *CoordinatorClient) markSilent(connection *grpc.ClientConn) {
	isSilent := &c.coordinators.isSilent[slices.Index(c.coordinators.connections, connection)]
	if len(c.coordinators.connections) == 1 || c.getTimeoutExtension(connection) > 0 || isSilent.Swap(true) {
		return
	}
	go func() {
		defer isSilent.Store(false)
		ctx, cancel := context.WithTimeout(c.ctx, maxSilentDuration)
		defer cancel()
		_, _ = pb.NewCoordinatorClient(connection).Identify(ctx, &pb.Empty{})
	}()
}
