package raft

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// observedStream shows each request to observe before it is sent.
type observedStream struct {
	grpc.ClientStream
	observe func(*pb.Request)
}

func (s observedStream) SendMsg(message any) error {
	if batch, isBatch := message.(*pb.RequestBatch); isBatch {
		for _, request := range batch.Requests {
			s.observe(request)
		}
	}
	return s.ClientStream.SendMsg(message)
}

// A repeated request puts a checksum command in the log twice. A replica that
// restarts between the two hashes a later state than the others.
func TestRepeatedChecksumCommandReportsNoMismatch(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		var hasStarted atomic.Bool
		started, resumed := make(chan *pb.Request), make(chan struct{})
		c := f.NewClient(grpc.WithStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
			method string, open grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			stream, err := open(ctx, description, connection, method, options...)
			return observedStream{stream, func(request *pb.Request) {
				if request.GetStartChecksum() != nil {
					if !hasStarted.Swap(true) {
						started <- request
					}
					<-resumed
				}
			}}, err
		}))
		var comparison sync.WaitGroup
		defer comparison.Wait()
		comparison.Go(func() {
			mismatches, err := admin.New(c).CompareReplicas(f.Ctx)
			assert.NoError(t, err)
			assert.Empty(t, mismatches)
		})
		defer close(resumed)

		request := <-started
		_, err := f.Router.CallRow(f.Ctx, request.Start, &pb.Request{Body: request.Body})
		require.NoError(t, err)
		store := f.StoreNodes[2]
		f.SetCell(fixture.LeftRow, "first")
		f.Workload.VerifyReplicas()
		fixture.RestartWithDisk(store, store.CopyDisk())
		f.SetCell(fixture.LeftRow, "second")
		f.Workload.VerifyReplicas()
	})
}

func TestComparisonWithStoppedStoreIsUnavailable(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.Workload.VerifyReplicas()
		f.StoreNodes[2].Stop()
		f.SetCell(fixture.LeftRow, "first")
		_, err := admin.New(f.Client).CompareReplicas(f.Ctx)
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, f.StoreNodes[2].Name)
	})
}

// Each connection breaks on the first request for each checksum, as it may during a long hash.
func TestComparisonSurvivesBrokenConnections(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.Workload.VerifyReplicas()
		var interrupted sync.Map
		c := f.NewClient(grpc.WithStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
			method string, open grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			ctx, breakStream := context.WithCancel(ctx)
			t.Cleanup(breakStream)
			stream, err := open(ctx, description, connection, method, options...)
			return observedStream{stream, func(request *pb.Request) {
				if command := request.GetAwaitChecksum(); command != nil {
					if _, isRepeated := interrupted.LoadOrStore([2]any{connection.Target(), command.ChecksumId}, true); !isRepeated {
						breakStream()
					}
				}
			}}, err
		}))
		mismatches, err := admin.New(c).CompareReplicas(f.Ctx)
		require.NoError(t, err)
		require.Empty(t, mismatches)
	})
}

// Failure: the checksums are keyed by name, so that of one store replaces that of its namesake.
func TestComparisonReportsEachOfTwoStoresWithOneName(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.Workload.VerifyReplicas()
		renamed := f.StoreNodes[2]
		renamed.Stop()
		renamed.Name = f.StoreNodes[1].Name
		renamed.Start()
		f.WaitUntil("the store has its new name", func() bool {
			return !slices.ContainsFunc(f.GetStatus().Stores, func(store *pb.StoreStatus) bool { return store.Store.Name == "store-3" })
		})
		var responseCount atomic.Int64
		c := f.NewClient(grpc.WithStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
			method string, open grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			stream, err := open(ctx, description, connection, method, options...)
			return checksumAlteringStream{stream, &responseCount}, err
		}))
		mismatches, err := admin.New(c).CompareReplicas(f.Ctx)
		require.NoError(t, err)
		require.Len(t, mismatches, 1)
		require.Len(t, mismatches[0].Checksums, 3)
	})
}

// checksumAlteringStream changes the first checksum that any stream with its counter receives.
type checksumAlteringStream struct {
	grpc.ClientStream
	responseCount *atomic.Int64
}

func (s checksumAlteringStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if batch, isBatch := message.(*pb.ResponseBatch); isBatch && err == nil {
		for _, response := range batch.Responses {
			if checksum := response.GetChecksum(); len(checksum) > 0 && s.responseCount.Add(1) == 1 {
				checksum[0]++
			}
		}
	}
	return err
}
