package multiraft

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxQueuedBytes bounds the messages that wait for one peer, under the default
// memory budget. Raft tolerates the loss of the excess.
const maxQueuedBytes = 128 << 20

// Service receives Raft traffic. It can be registered with a server before the
// node knows its cluster, and refuses everything until Attach is called.
type Service struct {
	pb.UnimplementedRaftServer
	// OnAnswer, if not nil, gets the address of each peer that confirms the receipt of a
	// batch. The connection that carried the batch has no responses.
	OnAnswer func(address string)
	host     atomic.Pointer[Host]
}

// Attach starts passing traffic to host.
func (s *Service) Attach(host *Host) { s.host.Store(host) }

func (s *Service) getHost(clusterID, nodeID uint64) (*Host, error) {
	host := s.host.Load()
	if host == nil {
		return nil, status.Error(codes.Unavailable, "node is starting")
	}
	if clusterID != host.config.ClusterID || nodeID != host.config.NodeID {
		return nil, status.Errorf(codes.FailedPrecondition, "message for node %x of cluster %x reached node %x of cluster %x",
			nodeID, clusterID, host.config.NodeID, host.config.ClusterID)
	}
	return host, nil
}

// Deliver implements pb.RaftServer.
func (s *Service) Deliver(stream grpc.ClientStreamingServer[pb.RaftBatch, pb.RaftReceipt]) error {
	for {
		batch, err := receiveBatch(stream)
		if err != nil {
			return err
		}
		host, err := s.getHost(batch.ClusterId, batch.ToNodeId)
		if err != nil {
			return err
		}
		host.transport.getDelivery(batch.FromNodeId).recordReceipt(batch, time.Now())
		if batch.HasReceived && s.OnAnswer != nil {
			s.OnAnswer(host.config.Owner.ResolveAddress(batch.FromNodeId))
		}
		host.events.Push(func() {
			if host.transport.isIgnored(batch.FromNodeId) {
				return
			}
			for _, message := range batch.Messages {
				host.receiveMessage(batch.FromNodeId, message)
			}
		})
	}
}

// transport sends messages. The event loop owns it.
type transport struct {
	host    *Host
	ctx     context.Context
	cancel  context.CancelFunc
	senders sync.WaitGroup
	lanes   map[laneKey]*lane
	pending []*lane
	flushID uint64
	// ignoreTimes has, by node ID, when ForceElections last began to ignore that node.
	ignoreTimes map[uint64]time.Time
	// deliveries maps a node ID to its *delivery. The senders and receivers use it too.
	deliveries sync.Map
}

// Appends have a connection apart from other messages, so that bulk traffic
// cannot delay heartbeats, votes or acknowledgements.
type laneKey struct {
	nodeID uint64
	isBulk bool
}

type lane struct {
	// buffered messages join the queue at the end of the event loop's iteration.
	buffered    []*pb.RaftMessage
	queue       *queue.Queue[*pb.RaftMessage]
	queuedBytes atomic.Int64
	// delivery is set in a lane of appends.
	delivery *delivery
}

func newTransport(host *Host) *transport {
	t := &transport{host: host, lanes: map[laneKey]*lane{}, ignoreTimes: map[uint64]time.Time{}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

func (t *transport) close() {
	t.cancel()
	t.senders.Wait()
}

func (t *transport) dial(nodeID uint64) (*grpc.ClientConn, error) {
	address := t.host.config.Owner.ResolveAddress(nodeID)
	if address == "" {
		return nil, fmt.Errorf("node %x has no known address", nodeID)
	}
	return rpc.Dial(address, t.host.config.DialOptions)
}

func (t *transport) enqueue(nodeID uint64, message *pb.RaftMessage) {
	key := laneKey{nodeID: nodeID, isBulk: message.Type == int32(raftpb.MsgApp)}
	l := t.lanes[key]
	if l == nil {
		l = &lane{queue: queue.New[*pb.RaftMessage]()}
		if t.lanes[key] = l; key.isBulk {
			l.delivery = t.getDelivery(nodeID)
		}
		t.senders.Go(func() { t.runSender(nodeID, l) })
	}
	if l.queuedBytes.Load() > t.host.config.MemoryBudget.Scale(maxQueuedBytes) {
		return
	}
	l.queuedBytes.Add(int64(estimateMessageBytes(message)))
	if len(l.buffered) == 0 {
		t.pending = append(t.pending, l)
	}
	l.buffered = append(l.buffered, message)
}

func (t *transport) flush() {
	for _, l := range t.pending {
		if l.delivery != nil {
			t.flushID++
			l.buffered[len(l.buffered)-1].FlushId = t.flushID
			l.delivery.recordFlush(t.flushID, time.Now())
		}
		l.queue.Push(l.buffered...)
		clear(l.buffered)
		l.buffered = l.buffered[:0]
	}
	t.pending = t.pending[:0]
}

func (t *transport) runSender(nodeID uint64, l *lane) {
	peer := &peerStream{transport: t, nodeID: nodeID}
	defer peer.closeConnection()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-l.queue.Ready():
		}
		for messages := l.queue.Take(); len(messages) > 0; {
			count := queue.CountPrefix(messages, rpc.MaxBatchBytes, estimateMessageBytes)
			if err := peer.send(messages[:count]); err != nil {
				count = len(messages)
				t.reportUnreachable(messages)
			}
			for _, message := range messages[:count] {
				l.queuedBytes.Add(-int64(estimateMessageBytes(message)))
			}
			messages = messages[count:]
		}
	}
}

func (t *transport) reportUnreachable(messages []*pb.RaftMessage) {
	replicaIDs := map[uint64]uint64{}
	for _, message := range messages {
		if message.Probe == nil {
			replicaIDs[message.GroupId] = message.To
		}
	}
	if len(replicaIDs) == 0 {
		return
	}
	t.host.events.Push(func() {
		for groupID, replicaID := range replicaIDs {
			if group := t.host.groups[groupID]; group != nil {
				group.node.ReportUnreachable(replicaID)
				group.markChanged()
			}
		}
	})
}

// peerStream is a stream to a node that follows changes of its address.
type peerStream struct {
	transport  *transport
	nodeID     uint64
	address    string
	connection *grpc.ClientConn
	stream     grpc.ClientStreamingClient[pb.RaftBatch, pb.RaftReceipt]
}

func (p *peerStream) send(messages []*pb.RaftMessage) (err error) {
	config := &p.transport.host.config
	if p.stream == nil {
		if address := config.Owner.ResolveAddress(p.nodeID); address != p.address || p.connection == nil {
			p.closeConnection()
			p.address = address
			if p.connection, err = p.transport.dial(p.nodeID); err != nil {
				return err
			}
		}
		if p.stream, err = pb.NewRaftClient(p.connection).Deliver(p.transport.ctx); err != nil {
			return err
		}
	}
	batch := &pb.RaftBatch{ClusterId: config.ClusterID, FromNodeId: config.NodeID, ToNodeId: p.nodeID, Messages: messages}
	p.transport.getDelivery(p.nodeID).addAcknowledgement(batch)
	if err = sendBatch(p.stream, batch); err != nil {
		// Reading the status releases the stream.
		_, err = p.stream.CloseAndRecv()
		p.stream = nil
	}
	return err
}

func (p *peerStream) closeConnection() {
	if p.connection != nil {
		_ = p.connection.Close()
		p.connection = nil
	}
}

func estimateMessageBytes(message *pb.RaftMessage) int {
	byteCount := entryOverheadBytes + 8*len(message.Probe.GetEntries())
	for _, entry := range message.Entries {
		byteCount += len(entry.Data) + entryOverheadBytes
	}
	return byteCount
}

func encodeMessage(message *raftpb.Message) *pb.RaftMessage {
	encoded := &pb.RaftMessage{
		To: message.GetTo(), Type: int32(message.GetType()), Term: message.GetTerm(), LogTerm: message.GetLogTerm(),
		Index: message.GetIndex(), Commit: message.GetCommit(), Reject: message.GetReject(),
		RejectHint: message.GetRejectHint(), Context: message.Context, Entries: make([]*pb.RaftEntry, len(message.Entries)),
	}
	for index, entry := range message.Entries {
		encoded.Entries[index] = &pb.RaftEntry{Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType()), Data: entry.Data}
	}
	return encoded
}

func decodeMessage(message *pb.RaftMessage) *raftpb.Message {
	decoded := &raftpb.Message{
		From: &message.From, To: &message.To, Type: (*raftpb.MessageType)(&message.Type), Term: &message.Term,
		LogTerm: &message.LogTerm, Index: &message.Index, Commit: &message.Commit, Reject: &message.Reject,
		RejectHint: &message.RejectHint, Context: message.Context, Entries: make([]*raftpb.Entry, len(message.Entries)),
	}
	for index, entry := range message.Entries {
		decoded.Entries[index] = &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data}
	}
	return decoded
}
