package protocol_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// On a slow link, one page of an export or a backup takes seconds to arrive.
func TestBulkResponseInTransitDelaysNoCommit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		timestamp := uint64(f.setCells("x", "t:a"))
		for _, request := range []*pb.Request{
			{Body: &pb.Request_BulkScan{BulkScan: &pb.BulkScanRequest{Timestamp: timestamp}}},
			{Body: &pb.Request_Backup{Backup: &pb.BackupRequest{Timestamp: timestamp}}},
		} {
			ctx, cancel := context.WithTimeout(f.ctx, time.Second)
			inTransit := make(chan struct{})
			router := f.newRouter(interceptRequests(func(sent *pb.Request) responseInterceptor {
				if sent.Body != request.Body {
					return nil
				}
				return func(*pb.Response) {
					close(inTransit)
					<-ctx.Done()
				}
			}))
			go func() { _, _ = router.CallRow(ctx, []byte("t:a"), request) }()
			<-inTransit
			_, err := router.Decide(ctx, []byte("t:a"), &pb.DecideRequest{Action: pb.DecideRequest_ROLL_BACK, StartTimestamp: f.allocateTimestamp()})
			cancel()
			require.NoError(t, err)
		}
	})
}
