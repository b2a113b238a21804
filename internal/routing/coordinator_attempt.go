package routing

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// livenessTimeout is the last part of each timing.CoordinatorCallTimeout, in which a coordinator that
	// has not answered a call must answer Identify.
	livenessTimeout = 500 * time.Millisecond
	// maxAttemptDuration bounds an attempt at a coordinator that does.
	maxAttemptDuration = 10 * timing.CoordinatorCallTimeout
)

// attemptWhileLive runs call for timing.CoordinatorCallTimeout, and longer for as long as the coordinator
// shows that it runs. With slow disks a commit outlasts that timeout, and so would each retry.
// A leader that cannot commit loses its term, which fails the call. extension is that of
// the link.
func attemptWhileLive(ctx context.Context, client pb.CoordinatorClient, extension time.Duration, call func(context.Context) error) error {
	attemptContext, cancel := context.WithTimeout(ctx, maxAttemptDuration)
	defer cancel()
	defer time.AfterFunc(timing.CoordinatorCallTimeout-livenessTimeout, func() {
		defer cancel()
		for isCoordinatorLive(attemptContext, client, livenessTimeout+extension) {
			if rpc.Sleep(attemptContext, timing.CoordinatorCallTimeout-livenessTimeout) != nil {
				return
			}
		}
	}).Stop()
	err := call(attemptContext)
	if status.Code(err) == codes.Canceled && ctx.Err() == nil && attemptContext.Err() != nil {
		return status.FromContextError(context.DeadlineExceeded).Err()
	}
	return err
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
