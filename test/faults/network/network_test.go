package network

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// silenceDuration is how long a held message is watched for.
const silenceDuration = 200 * time.Millisecond

// echoStore answers each request with its ID.
type echoStore struct {
	pb.UnimplementedStoreServer
	injector *Injector
	address  string
	received chan uint64
}

func (s *echoStore) Execute(stream grpc.BidiStreamingServer[pb.RequestBatch, pb.ResponseBatch]) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, request := range batch.Requests {
			s.received <- request.Id
			if err := stream.Send(&pb.ResponseBatch{Responses: []*pb.Response{{Id: request.Id}}}); err != nil {
				return err
			}
		}
	}
}

func startEchoStore(t *testing.T) *echoStore {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &echoStore{injector: NewInjector("store"), address: listener.Addr().String(), received: make(chan uint64, 16)}
	server := rpc.NewServer(s.injector.GetServerOptions())
	pb.RegisterStoreServer(server, s)
	go func() { _ = server.Serve(s.injector.WrapListener(listener, "unnamed")) }()
	t.Cleanup(server.Stop)
	return s
}

// testStream has one completed round trip. answered is closed when it fails.
type testStream struct {
	grpc.BidiStreamingClient[pb.RequestBatch, pb.ResponseBatch]
	answered chan uint64
}

func (s *echoStore) openStream(t *testing.T, options ...grpc.DialOption) *testStream {
	connection, err := rpc.Dial(s.address, options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	opened, err := pb.NewStoreClient(connection).Execute(context.WithoutCancel(t.Context()))
	require.NoError(t, err)
	stream := &testStream{BidiStreamingClient: opened, answered: make(chan uint64, 16)}
	go func() {
		defer close(stream.answered)
		for batch, err := stream.Recv(); err == nil; batch, err = stream.Recv() {
			stream.answered <- batch.Responses[0].Id
		}
	}()
	stream.sendRequest(1)
	requireID(t, 1, s.received)
	requireID(t, 1, stream.answered)
	return stream
}

func (s *testStream) sendRequest(id uint64) {
	_ = s.Send(&pb.RequestBatch{Requests: []*pb.Request{{Id: id}}})
}

func requireID(t *testing.T, expected uint64, ids <-chan uint64) {
	t.Helper()
	require.Equal(t, expected, <-ids)
}

func requireSilence(t *testing.T, ids <-chan uint64) {
	t.Helper()
	select {
	case id := <-ids:
		require.Failf(t, "message was not held", "request %d", id)
	case <-time.After(silenceDuration):
	}
}

func TestRuleHoldsOnlyItsPeerAndDirection(t *testing.T) {
	for name, rule := range map[string]Rule{"connections": {FreezesConnections: true}, "messages": {BlocksMessages: true}} {
		t.Run(name, func(t *testing.T) {
			store := startEchoStore(t)
			named := store.openStream(t, WithName("client"))
			rule.From, rule.To = []string{"client"}, []string{"store"}
			store.injector.SetRules([]Rule{rule})
			named.sendRequest(2)
			requireSilence(t, store.received)
			unnamed := store.openStream(t)

			rule.From, rule.To = []string{"store"}, []string{"client", "unnamed"}
			store.injector.SetRules([]Rule{rule})
			requireID(t, 2, store.received)
			unnamed.sendRequest(3)
			requireID(t, 3, store.received)
			requireSilence(t, named.answered)
			requireSilence(t, unnamed.answered)

			store.injector.SetRules(nil)
			requireID(t, 2, named.answered)
			requireID(t, 3, unnamed.answered)
		})
	}
}

func TestRuleDuplicatesDelaysAndLosesRequests(t *testing.T) {
	store := startEchoStore(t)
	stream := store.openStream(t, WithName("client"))
	from, to := []string{"client"}, []string{"store"}

	store.injector.SetRules([]Rule{{From: from, To: to, DuplicateProbability: 1}})
	stream.sendRequest(2)
	require.ElementsMatch(t, []uint64{0, 2}, []uint64{<-store.received, <-store.received})
	require.ElementsMatch(t, []uint64{0, 2}, []uint64{<-stream.answered, <-stream.answered})

	store.injector.SetRules([]Rule{{From: from, To: to, DelayProbability: 1, MaxDelay: 1 << 62}})
	stream.sendRequest(3)
	requireSilence(t, store.received)

	store.injector.SetRules([]Rule{{From: to, To: from, LossProbability: 1}})
	stream.sendRequest(4)
	requireID(t, 4, store.received)
	_, isAnswered := <-stream.answered
	require.False(t, isAnswered)
}

func TestStallerStopsRequestsAtItsPoint(t *testing.T) {
	commit := &pb.Request{Id: 2, Body: &pb.Request_Decide{Decide: &pb.DecideRequest{Action: pb.DecideRequest_COMMIT}}}
	for _, point := range []StallPoint{StallBeforeCommit, StallAfterCommit} {
		t.Run(string(point), func(t *testing.T) {
			var staller Staller
			staller.SetPoint(point)
			store := startEchoStore(t)
			stream := store.openStream(t, staller.GetDialOption())
			go func() {
				_ = stream.Send(&pb.RequestBatch{Requests: []*pb.Request{commit}})
				stream.sendRequest(3)
			}()
			if point == StallAfterCommit {
				requireID(t, 2, store.received)
			}
			requireSilence(t, store.received)
			staller.SetPoint("")
			if point == StallBeforeCommit {
				requireID(t, 2, store.received)
			}
			requireID(t, 3, store.received)
		})
	}
}
