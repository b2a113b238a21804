package replication

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

const endpointHeader = "test-endpoint"

var errDropped = status.Error(codes.Unavailable, "message dropped by the test")

// message is one message as its receiver is about to see it. At most one of raft,
// request, chunk and timestamps is set; none is for another call to a coordinator.
type message struct {
	from, to string
	raft     *pb.RaftMessage
	// batch is the envelope of raft.
	batch *pb.RaftBatch
	// probe, if set, has one entry, and raft is the heartbeat or response that it stands for.
	probe      *pb.Probe
	request    *pb.Request
	chunk      *pb.SnapshotChunk
	timestamps *pb.TimestampRequest
}

func (m message) involvesNode(name string) bool { return m.from == name || m.to == name }

func (m message) isInGroup(groupID uint64) bool { return m.raft != nil && m.raft.GroupId == groupID }

func (m message) isRecovery() bool {
	return m.raft.GetRecoveryQuery() != nil || m.raft.GetRecoveryReply() != nil
}

func (m message) hasType(types ...raftpb.MessageType) bool {
	return m.raft != nil && !m.isRecovery() && slices.Contains(types, raftpb.MessageType(m.raft.Type))
}

func (m message) offersSnapshot(groupID uint64) bool {
	return m.chunk.GetHeader() != nil && m.chunk.Header.GroupId == groupID
}

// copyAsBatch returns a Raft message in the form in which it can be delivered again.
func (m message) copyAsBatch() *pb.RaftBatch {
	raft := m.raft
	if m.probe != nil {
		raft = &pb.RaftMessage{Probe: m.probe}
	}
	return &pb.RaftBatch{ClusterId: m.batch.ClusterId, FromNodeId: m.batch.FromNodeId, ToNodeId: m.batch.ToNodeId, Messages: []*pb.RaftMessage{raft.CloneVT()}}
}

// hasCommand reports whether a Raft message of a shard carries a matching command.
func (m message) hasCommand(matches func(*pb.Command) bool) bool {
	return m.raft.GetGroupId() != coordinatorGroupID && slices.ContainsFunc(m.raft.GetEntries(), func(entry *pb.RaftEntry) bool {
		command := &pb.Command{}
		return entry.Type == int32(raftpb.EntryNormal) && command.UnmarshalVT(entry.Data) == nil && matches(command)
	})
}

// endpoint is a client, or one run of a node.
type endpoint struct {
	name string
	// isCrashed suppresses all that the run sends from then on.
	isCrashed atomic.Bool
}

// network passes every message of a cluster through the test's filters.
type network struct {
	mutex        sync.Mutex
	endpoints    []*endpoint
	filters      map[int]func(message) bool
	nextFilterID int
}

// addFilter drops the messages for which shouldDrop returns true. Every filter
// sees every message, concurrently. It may modify the message, or block its stream.
// A dropped store request fails with WRONG_STORE.
func (n *network) addFilter(shouldDrop func(message) bool) (removeFilter func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	filterID := n.nextFilterID
	n.nextFilterID++
	n.filters[filterID] = shouldDrop
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.filters, filterID)
	}
}

// countMessages counts the matching messages from now on, dropped or not.
func (n *network) countMessages(matches func(message) bool) *atomic.Int64 {
	count := new(atomic.Int64)
	n.addFilter(func(m message) bool {
		if matches(m) {
			count.Add(1)
		}
		return false
	})
	return count
}

// isolateReplica drops the Raft messages of one group to and from a node.
func (n *network) isolateReplica(groupID uint64, nodeName string) (reconnect func()) {
	return n.addFilter(func(m message) bool { return m.isInGroup(groupID) && m.involvesNode(nodeName) })
}

// markCrashed permanently disconnects every run that the node has had so far.
func (n *network) markCrashed(nodeName string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, e := range n.endpoints {
		if e.name == nodeName {
			e.isCrashed.Store(true)
		}
	}
}

func (n *network) addEndpoint(name string) (*endpoint, string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.endpoints = append(n.endpoints, &endpoint{name: name})
	return n.endpoints[len(n.endpoints)-1], strconv.Itoa(len(n.endpoints) - 1)
}

func (n *network) getDialOptions(name string) []grpc.DialOption {
	_, index := n.addEndpoint(name)
	return []grpc.DialOption{
		grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			return invoke(metadata.AppendToOutgoingContext(ctx, endpointHeader, index), method, request, reply, connection, options...)
		}),
		grpc.WithStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			return open(metadata.AppendToOutgoingContext(ctx, endpointHeader, index), description, connection, method, options...)
		}),
	}
}

func (n *network) getServerOptions(name string) []grpc.ServerOption {
	receiver, _ := n.addEndpoint(name)
	newLink := func(ctx context.Context) link {
		sender := &endpoint{name: "unnamed"}
		if values := metadata.ValueFromIncomingContext(ctx, endpointHeader); len(values) > 0 {
			index, _ := strconv.Atoi(values[0])
			n.mutex.Lock()
			defer n.mutex.Unlock()
			sender = n.endpoints[index]
		}
		return link{n, sender, receiver}
	}
	return []grpc.ServerOption{
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			l := newLink(ctx)
			if l.isCrashed() || l.shouldDrop(message{}) {
				return nil, errDropped
			}
			response, err := handle(ctx, request)
			if l.isCrashed() {
				return nil, errDropped
			}
			return response, err
		}),
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			l := newLink(stream.Context())
			if err := handle(server, filteredStream{stream, l}); !l.isCrashed() {
				return err
			}
			return errDropped
		}),
	}
}

type link struct {
	network          *network
	sender, receiver *endpoint
}

func (l link) isCrashed() bool { return l.sender.isCrashed.Load() || l.receiver.isCrashed.Load() }

func (l link) shouldDrop(m message) (isDropped bool) {
	m.from, m.to = l.sender.name, l.receiver.name
	l.network.mutex.Lock()
	filters := slices.Collect(maps.Values(l.network.filters))
	l.network.mutex.Unlock()
	for _, filter := range filters {
		isDropped = filter(m) || isDropped
	}
	return isDropped
}

// filterProbe shows the filters each entry as a heartbeat, or as a response that
// confirms a read. One that a filter turns into a recovery message is delivered as such.
func (l link) filterProbe(probe *pb.Probe, batch *pb.RaftBatch) []*pb.RaftMessage {
	kept := &pb.Probe{RoundId: probe.RoundId, IsReply: probe.IsReply}
	messages := []*pb.RaftMessage{{Probe: kept}}
	for entry := range probe.ListEntries() {
		m := message{batch: batch, probe: &pb.Probe{RoundId: probe.RoundId, IsReply: probe.IsReply}}
		m.probe.AppendEntry(entry)
		m.raft = &pb.RaftMessage{GroupId: entry.GroupID, From: entry.LeaderID, To: entry.FollowerID, Type: int32(raftpb.MsgHeartbeat), Term: entry.Term, Commit: entry.Commit}
		if probe.IsReply {
			m.raft.From, m.raft.To, m.raft.Type, m.raft.Context = entry.FollowerID, entry.LeaderID, int32(raftpb.MsgHeartbeatResp), []byte("probe")
		}
		switch {
		case l.shouldDrop(m):
		case m.isRecovery():
			messages = append(messages, m.raft)
		default:
			entry.Commit = m.raft.Commit
			kept.AppendEntry(entry)
		}
	}
	return messages
}

type filteredStream struct {
	grpc.ServerStream
	link
}

func (s filteredStream) SendMsg(value any) error {
	if s.isCrashed() {
		return errDropped
	}
	return s.ServerStream.SendMsg(value)
}

func (s filteredStream) RecvMsg(value any) error {
	if err := s.ServerStream.RecvMsg(value); err != nil {
		return err
	}
	if s.isCrashed() {
		return errDropped
	}
	switch value := value.(type) {
	case *pb.RaftBatch:
		var messages []*pb.RaftMessage
		for _, raft := range value.Messages {
			if raft.Probe != nil {
				messages = append(messages, s.filterProbe(raft.Probe, value)...)
			} else if !s.shouldDrop(message{raft: raft, batch: value}) {
				messages = append(messages, raft)
			}
		}
		value.Messages = messages
	case *pb.RequestBatch:
		for _, request := range value.Requests {
			if s.shouldDrop(message{request: request}) {
				request.Start, request.Body = mvcc.MaxRow, nil
			}
		}
	case *pb.SnapshotChunk:
		if s.shouldDrop(message{chunk: value}) {
			return errDropped
		}
	default:
		timestamps, _ := value.(*pb.TimestampRequest)
		if s.shouldDrop(message{timestamps: timestamps}) {
			return errDropped
		}
	}
	return nil
}
