package protocol_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// interceptMessages calls onMessage with each message that a stream is about to send or has received.
func interceptMessages(onMessage func(message any)) grpc.DialOption {
	return grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
		method string, openStream grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := openStream(ctx, description, connection, method, options...)
		return &messageStream{stream, onMessage}, err
	})
}

type messageStream struct {
	grpc.ClientStream
	onMessage func(message any)
}

func (s *messageStream) SendMsg(message any) error {
	s.onMessage(message)
	return s.ClientStream.SendMsg(message)
}

func (s *messageStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	s.onMessage(message)
	return err
}

// The store's own allocation and a claim both have a timestamp from before the previous
// leader's last stable timestamp, and arrive after the split that replaces that leader.
func TestNewLeaderTakesNoFirstStableTimestampThatPrecedesIt(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"claim", "allocation"} {
		t.Run(source, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				var isDelaying atomic.Bool
				var delayedCount atomic.Int64
				releases := make(chan struct{})
				f := startFixture(t, clustertest.Options{}, interceptMessages(func(message any) {
					if _, isResponse := message.(*pb.TimestampResponse); isResponse && isDelaying.Load() {
						delayedCount.Add(1)
						<-releases
					}
				}))
				releaseAll := sync.OnceFunc(func() { close(releases) })
				defer releaseAll()
				nodeID := f.findShard("t:a").Membership.Members[0].NodeId
				sendClaim := func(timestamp uint64) {
					_, err := f.router.CallStore(f.ctx, nodeID, &pb.Request{Body: &pb.Request_Claim{Claim: &pb.ClaimRequest{Observer: "count", Timestamp: timestamp}}})
					require.NoError(t, err)
				}
				isDelaying.Store(true)
				f.waitUntil("the store waits for a timestamp", func() bool { return delayedCount.Load() > 0 })
				oldTimestamp, previousStable := f.allocateTimestamp(), f.allocateTimestamp()
				sendClaim(previousStable)
				f.waitUntil("the claim advances the stable timestamp", func() bool { return f.getProgress("t:a").StableTimestamp >= previousStable })

				f.splitAt("t:l")
				if source == "claim" {
					sendClaim(oldTimestamp)
				} else {
					releases <- struct{}{}
				}
				time.AfterFunc(100*time.Millisecond, releaseAll)
				require.GreaterOrEqual(t, f.getProgress("t:a").StableTimestamp, previousStable)
			})
		})
	}
}

func TestViewIsNotBelowStableTimestampThatClientHasSeen(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		var minTimestamp atomic.Uint64
		c := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if read := request.GetRead(); read != nil {
				minTimestamp.Store(read.MinTimestamp)
			}
			return nil
		}))
		stable, err := c.GetStableTimestamp(f.ctx)
		require.NoError(t, err)
		_, err = c.View(f.ctx, 0, func(reader client.Reader) error {
			_, err := reader.Get(f.ctx, parseKey("t:a"))
			return err
		})
		require.NoError(t, err)
		require.EqualValues(t, stable, minTimestamp.Load())
	})
}

// Failure: a round confirms leadership before it has its timestamp, which then follows the
// commits of a successor.
func TestStableRoundConfirmsLeadershipAfterItsTimestampIsAllocated(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var isDelaying atomic.Bool
		release := make(chan struct{})
		f := startFixture(t, clustertest.Options{StoreCount: 3, CoordinatorCount: 1}, interceptMessages(func(message any) {
			if _, isRequest := message.(*pb.TimestampRequest); isRequest && isDelaying.Load() {
				<-release
			}
		}))
		f.waitForStable("t:a")
		isDelaying.Store(true)
		// Every store begins a round meanwhile.
		time.Sleep(2 * time.Second)
		stores := []string{"store-1", "store-2", "store-3"}
		defer f.network.Block(stores, stores)()
		cutTimestamp := f.allocateTimestamp()
		close(release)
		time.Sleep(200 * time.Millisecond)

		var stableTimestamp uint64
		for _, store := range f.router.GetDirectory().Stores {
			// Unlike that of a View, this read returns the stable timestamp without a confirmation.
			read := &pb.ReadRequest{Keys: []*pb.Cell{{Row: []byte("t:a"), Column: []byte(column)}}}
			response, _ := f.router.CallStore(f.ctx, store.NodeId, &pb.Request{Start: []byte("t:a"), End: []byte("t:b"), Body: &pb.Request_Read{Read: read}})
			stableTimestamp = max(stableTimestamp, response.GetRead().GetTimestamp())
		}
		require.Positive(t, stableTimestamp, "the leader answered no read")
		require.Less(t, stableTimestamp, cutTimestamp)
	})
}

// Failure: a leader trusts a recent confirmation, although followers whose connections are refused elect immediately.
func TestLeaderStartsNoViewImmediatelyAfterPartition(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 3, CoordinatorCount: 1})
		f.waitForStable("t:a")
		startView := func(nodeID uint64) error {
			read := &pb.ReadRequest{MinTimestamp: 1, Keys: []*pb.Cell{{Row: []byte("t:a"), Column: []byte(column)}}}
			_, err := f.router.CallStore(f.ctx, nodeID, &pb.Request{Start: []byte("t:a"), End: []byte("t:b"), Body: &pb.Request_Read{Read: read}})
			return err
		}
		var leaderID uint64
		for _, store := range f.router.GetDirectory().Stores {
			if startView(store.NodeId) == nil {
				leaderID = store.NodeId
			}
		}
		require.NotZero(t, leaderID)
		// The stores would otherwise connect by tunnels through the coordinator.
		nodes := []string{"store-1", "store-2", "store-3", "coordinator-1"}
		defer f.network.Block(nodes, nodes)()
		require.Error(t, startView(leaderID))
	})
}
