package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// delayFirstStoreTimestamp lets requests reach a restarted store before it knows the timeline.
func delayFirstStoreTimestamp(nodeName string) []grpc.DialOption {
	return []grpc.DialOption{grpc.WithChainStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := openStream(ctx, description, connection, method, options...)
			if err == nil && nodeName == "store-1" && method == pb.Coordinator_AllocateTimestamps_FullMethodName {
				err = rpc.Sleep(ctx, 200*time.Millisecond)
			}
			return stream, err
		})}
}

// Each schedule has the requests of one transaction, whose client retries them across a reboot of
// all nodes on the disks of the step "copy".
func TestCommitThatSpansRollbackIsAtomic(t *testing.T) {
	for name, testCase := range map[string]struct {
		schedule    []string
		isCommitted bool
	}{
		"lost secondary lock": {[]string{"lock primary", "copy", "lock secondary", "allocate", "reboot", "commit", "resolve"}, false},
		"lost decision":       {[]string{"lock primary", "lock secondary", "allocate", "copy", "commit", "reboot", "resolve"}, false},
		"kept decision":       {[]string{"lock primary", "lock secondary", "allocate", "commit", "copy", "reboot", "commit", "resolve"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network), GetDialOptions: delayFirstStoreTimestamp})
				f, ctx := &rollbackFixture{t: t, cluster: cluster}, t.Context()
				f.restartService()
				router, err := routing.New(f.cluster.Coordinators(), f.cluster.NewDialOptions())
				require.NoError(t, err)
				defer router.Close()
				startTimestamp, commitTimestamp := uint64(f.allocateToken().Timestamp()), uint64(0)
				primaryRow, secondaryRow := []byte("t:a"), []byte("t:b")
				lockRow := func(row []byte) error {
					mutations := rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("c"), Value: row})
					prewrite := &pb.PrewriteRequest{StartTimestamp: startTimestamp, PrimaryRow: primaryRow, Rows: rowcodec.Batch{}.Append(nil, row, mutations)}
					_, err := router.CallRow(ctx, row, &pb.Request{Body: &pb.Request_Prewrite{Prewrite: prewrite}})
					return err
				}
				var rollBack func()
				var decision *pb.DecideResponse
				for _, step := range testCase.schedule {
					switch step {
					case "lock primary":
						err = lockRow(primaryRow)
					case "lock secondary":
						err = lockRow(secondaryRow)
					case "allocate":
						commitTimestamp, err = router.AllocateTimestamp(ctx)
					case "commit":
						decision, err = router.Decide(ctx, primaryRow, &pb.DecideRequest{Action: pb.DecideRequest_COMMIT, StartTimestamp: startTimestamp, CommitTimestamp: commitTimestamp})
					case "resolve":
						resolve := &pb.ResolveRequest{StartTimestamp: startTimestamp, CommitTimestamp: decision.CommitTimestamp}
						// A client ignores this error too.
						_, _ = router.CallRow(ctx, secondaryRow, &pb.Request{Body: &pb.Request_Resolve{Resolve: resolve}})
					case "copy":
						rollBack = f.copyRunningCluster()
					case "reboot":
						rollBack()
					}
					require.NoError(t, err, step)
				}

				snapshot, err := f.service.cluster.NewSnapshot(ctx)
				require.NoError(t, err)
				cells, err := snapshot.BatchGet(ctx, []client.Key{{Table: "t", Row: "a", Column: "c"}, {Table: "t", Row: "b", Column: "c"}})
				require.NoError(t, err)
				require.Equal(t, []bool{testCase.isCommitted, testCase.isCommitted}, []bool{cells[0].Exists, cells[1].Exists})
			})
		})
	}
}
