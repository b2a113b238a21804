package multiraft

import (
	"context"
	"log/slog"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// testCluster is one group on nodes 1 to 3, whose replica IDs are their node IDs.
// It runs on the virtual clock of a synctest bubble.
type testCluster struct {
	t         *testing.T
	hosts     map[uint64]*Host
	groups    map[uint64]*Group
	recorders map[uint64]*commandRecorder
	// term is the one in which node 1 leads.
	term uint64
	// congestionEnd, unless nil, blocks each connection that writes much at once until it is closed.
	congestionEnd atomic.Pointer[chan struct{}]

	mutex sync.Mutex
	// shouldDrop, unless nil, is asked about every message.
	shouldDrop func(envelope) bool
	delivered  []envelope
}

type envelope struct {
	*pb.RaftMessage
	fromNodeID, toNodeID uint64
}

func (e envelope) involvesNode(nodeID uint64) bool {
	return e.fromNodeID == nodeID || e.toNodeID == nodeID
}

type connectedOwner struct{ isolatedOwner }

func (connectedOwner) ResolveAddress(nodeID uint64) string { return strconv.FormatUint(nodeID, 10) }

// runInCluster calls test once node 1 leads and the group is quiescent.
func runInCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, hosts: map[uint64]*Host{}, groups: map[uint64]*Group{}, recorders: map[uint64]*commandRecorder{}}
		listeners := map[string]*bufconn.Listener{"1": bufconn.Listen(1 << 20), "2": bufconn.Listen(1 << 20), "3": bufconn.Listen(1 << 20)}
		for _, nodeID := range []uint64{3, 2, 1} {
			c.startNode(nodeID, listeners)
			require.NoError(t, c.hosts[nodeID].DeclareNewGroup(1, pb.NewMembership([]uint64{1, 2, 3})))
			c.startReplica(nodeID)
			synctest.Wait()
		}
		c.term = <-c.recorders[1].leaderTerms
		advanceClock(time.Second)
		c.takeDelivered()
		test(t, c)
	})
}

func (c *testCluster) startNode(nodeID uint64, listeners map[string]*bufconn.Listener) {
	log, err := raftlog.Open(vfs.NewMem(), "log")
	require.NoError(c.t, err)
	host := NewHost(Config{
		ClusterID: 1, NodeID: nodeID, Log: log, LogRetentionBytes: 1 << 30, Owner: connectedOwner{isolatedOwner{t: c.t}},
		DialOptions: c.getDialOptions(listeners), Logger: slog.New(slog.DiscardHandler),
	})
	server, service := c.startServer(listeners[connectedOwner{}.ResolveAddress(nodeID)])
	service.Attach(host)
	c.hosts[nodeID] = host
	c.t.Cleanup(func() {
		c.groups[nodeID].Stop()
		server.Stop()
		host.Close()
		require.NoError(c.t, log.Close())
	})
}

func (c *testCluster) getDialOptions(listeners map[string]*bufconn.Listener) []grpc.DialOption {
	return []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := listeners[address].DialContext(ctx)
		return congestedConnection{connection, c}, err
	})}
}

func (c *testCluster) startServer(listener net.Listener) (*grpc.Server, *Service) {
	server := rpc.NewServer([]grpc.ServerOption{grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		return handle(service, filteredStream{stream, c})
	})})
	service := &Service{}
	pb.RegisterRaftServer(server, service)
	go func() { _ = server.Serve(listener) }()
	return server, service
}

func (c *testCluster) startReplica(nodeID uint64) {
	recorder := &commandRecorder{leaderTerms: make(chan uint64, 16)}
	group, err := c.hosts[nodeID].NewGroup(GroupConfig{
		GroupID: 1, Membership: pb.NewMembership([]uint64{1, 2, 3}), Applied: InitialPosition, StateMachine: recorder, CampaignsImmediately: nodeID == 1,
	})
	require.NoError(c.t, err)
	c.groups[nodeID], c.recorders[nodeID] = group, recorder
	group.Start()
}

// advanceClock returns once all that is due within duration has happened.
func advanceClock(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func (c *testCluster) setFilter(shouldDrop func(envelope) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.shouldDrop = shouldDrop
}

func (c *testCluster) takeDelivered() (delivered []envelope) {
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delivered, c.delivered = c.delivered, nil
	return delivered
}

// deliverMessage bypasses the filter.
func (c *testCluster) deliverMessage(e envelope) {
	host := c.hosts[e.toNodeID]
	host.runOnEventLoop(func() { host.receiveMessage(e.fromNodeID, e.CloneVT()) })
	synctest.Wait()
}

// raiseTerm makes the replica enter its next term, as the query of a recovering peer does.
func raiseTerm(group *Group) {
	group.host.runOnEventLoop(func() {
		group.replica.Step(group.host.config.NodeID, &pb.RaftMessage{From: removedReplicaID, To: group.id.Replica, RecoveryQuery: &pb.RecoveryQuery{MinTerm: group.GetStoredTerm() + 1}})
	})
}

// startConfirmation returns once the round has gone as far as it can without a tick.
func (c *testCluster) startConfirmation() <-chan error {
	result := make(chan error, 1)
	c.hosts[1].ConfirmAll([]Confirmation{{Group: c.groups[1], Term: c.term, Done: func(err error) { result <- err }}})
	synctest.Wait()
	return result
}

type congestedConnection struct {
	net.Conn
	cluster *testCluster
}

func (c congestedConnection) Write(data []byte) (int, error) {
	if end := c.cluster.congestionEnd.Load(); end != nil && len(data) > 8<<10 {
		<-*end
	}
	return c.Conn.Write(data)
}

type filteredStream struct {
	grpc.ServerStream
	cluster *testCluster
}

func (s filteredStream) RecvMsg(value any) error {
	err := s.ServerStream.RecvMsg(value)
	batch, isBatch := value.(*pb.RaftBatch)
	if err != nil || !isBatch {
		return err
	}
	c := s.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	messages := batch.Messages
	batch.Messages = nil
	for _, message := range messages {
		if e := (envelope{message.CloneVT(), batch.FromNodeId, batch.ToNodeId}); c.shouldDrop == nil || !c.shouldDrop(e) {
			batch.Messages, c.delivered = append(batch.Messages, message), append(c.delivered, e)
		}
	}
	return nil
}
