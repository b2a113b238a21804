package routing

import (
	"context"
	"sync"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// identifyTimeout is what a coordinator that hangs adds to a status request.
const identifyTimeout = timing.CoordinatorCallTimeout / 3

// IdentifyCoordinators asks every coordinator once, in parallel. The result is nil for each
// that does not answer.
func (c *CoordinatorClient) IdentifyCoordinators(ctx context.Context) []*pb.IdentifyResponse {
	identities := make([]*pb.IdentifyResponse, len(c.coordinators.connections))
	var calls sync.WaitGroup
	for index, connection := range c.coordinators.connections {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, identifyTimeout+c.getTimeoutExtension(connection))
			defer cancel()
			identities[index], _ = pb.NewCoordinatorClient(connection).Identify(ctx, &pb.Empty{})
		})
	}
	calls.Wait()
	return identities
}
