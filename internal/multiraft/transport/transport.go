// Package transport sends the Raft messages of all groups of a node, coalesced for each peer.
package transport

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxQueuedBytes bounds the messages that wait for one peer, under the default
// memory budget. Raft tolerates the loss of the excess.
const maxQueuedBytes = 128 << 20

// connectionCheckInterval is the least time between two calls of Config.CheckConnection for one connection.
const connectionCheckInterval = 10 * time.Second

// Config configures a Transport. Its functions run on the senders' goroutines.
type Config struct {
	ClusterID, NodeID uint64
	MemoryBudget      memory.Budget
	DialOptions       []grpc.DialOption
	// ResolveAddress returns the address of a node, or "".
	ResolveAddress func(nodeID uint64) string
	// CheckConnection, if not nil, closes a connection that is much slower than a new one. It must not block.
	CheckConnection func(*grpc.ClientConn)
	// ReportUnreachable gets the messages that could not be sent.
	ReportUnreachable func(messages []*pb.RaftMessage)
}

// Transport sends messages. Enqueue and Flush need one caller at a time.
type Transport struct {
	config  Config
	ctx     context.Context
	cancel  context.CancelFunc
	senders sync.WaitGroup
	queues  map[queueKey]*sendQueue
	pending []*sendQueue
	flushID uint64
	// deliveries maps a node ID to its *delivery.
	deliveries sync.Map
	// streamOpenMutex guards lastStreamOpen.
	streamOpenMutex sync.Mutex
	lastStreamOpen  time.Time
}

// Appends have a connection apart from other messages, so that bulk traffic
// cannot delay heartbeats, votes or acknowledgements.
type queueKey struct {
	nodeID uint64
	isBulk bool
}

type sendQueue struct {
	// buffered messages join the queue with the next Flush.
	buffered    []*pb.RaftMessage
	queue       *queue.Queue[*pb.RaftMessage]
	queuedBytes atomic.Int64
	// delivery is set in a queue of appends.
	delivery *delivery
}

// New returns a transport that connects to each peer with its first message.
func New(config Config) *Transport {
	t := &Transport{config: config, queues: map[queueKey]*sendQueue{}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Close waits for the senders to end.
func (t *Transport) Close() {
	t.cancel()
	t.senders.Wait()
}

// Dial returns a new connection to a node.
func (t *Transport) Dial(nodeID uint64) (*grpc.ClientConn, error) {
	address := t.config.ResolveAddress(nodeID)
	if address == "" {
		return nil, fmt.Errorf("node %x has no known address", nodeID)
	}
	return rpc.Dial(address, t.config.DialOptions)
}

// Enqueue buffers message until Flush, or drops it if too much waits for that node. It does not block.
func (t *Transport) Enqueue(nodeID uint64, message *pb.RaftMessage) {
	key := queueKey{nodeID: nodeID, isBulk: message.Type == int32(raftpb.MsgApp)}
	q := t.queues[key]
	if q == nil {
		q = &sendQueue{queue: queue.New[*pb.RaftMessage]()}
		if t.queues[key] = q; key.isBulk {
			q.delivery = t.getDelivery(nodeID)
		}
		t.senders.Go(func() { t.runSender(nodeID, q) })
	}
	if q.queuedBytes.Load() > t.config.MemoryBudget.Scale(maxQueuedBytes) {
		return
	}
	q.queuedBytes.Add(int64(EstimateMessageBytes(message)))
	if len(q.buffered) == 0 {
		t.pending = append(t.pending, q)
	}
	q.buffered = append(q.buffered, message)
}

// Flush passes the buffered messages to their senders. It does not block.
func (t *Transport) Flush() {
	for _, q := range t.pending {
		if q.delivery != nil {
			t.flushID++
			q.buffered[len(q.buffered)-1].FlushId = t.flushID
			q.delivery.recordFlush(t.flushID, time.Now())
		}
		q.queue.Push(q.buffered...)
		clear(q.buffered)
		q.buffered = q.buffered[:0]
	}
	t.pending = t.pending[:0]
}

func (t *Transport) runSender(nodeID uint64, q *sendQueue) {
	peer := &peerStream{transport: t, nodeID: nodeID}
	defer peer.closeConnection()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-q.queue.Ready():
		}
		for messages := q.queue.Take(); len(messages) > 0; {
			count := queue.CountPrefix(messages, rpc.MaxBatchBytes, EstimateMessageBytes)
			if err := peer.send(messages[:count]); err != nil {
				count = len(messages)
				t.config.ReportUnreachable(messages)
			}
			for _, message := range messages[:count] {
				q.queuedBytes.Add(-int64(EstimateMessageBytes(message)))
			}
			messages = messages[count:]
		}
	}
}

// peerStream is a stream to a node that follows changes of its address.
type peerStream struct {
	transport  *Transport
	nodeID     uint64
	address    string
	connection *grpc.ClientConn
	stream     grpc.ClientStreamingClient[pb.RaftBatch, pb.RaftReceipt]
	// checkTime is that of the last check of the connection, or of the start of stream.
	checkTime time.Time
}

func (p *peerStream) send(messages []*pb.RaftMessage) (err error) {
	config := &p.transport.config
	if p.stream == nil {
		if address := config.ResolveAddress(p.nodeID); address != p.address || p.connection == nil {
			p.closeConnection()
			p.address = address
			if p.connection, err = p.transport.Dial(p.nodeID); err != nil {
				return err
			}
		}
		if p.stream, err = pb.NewRaftClient(p.connection).Deliver(p.transport.ctx); err != nil {
			return err
		}
		p.checkTime = time.Now()
	} else if config.CheckConnection != nil && time.Since(p.checkTime) >= connectionCheckInterval {
		// The stream has no call that could time out.
		p.checkTime = time.Now()
		config.CheckConnection(p.connection)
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

// EntryOverheadBytes approximates what an entry or a message costs beyond its data.
const EntryOverheadBytes = 64

// EstimateMessageBytes approximates the encoded size of message.
func EstimateMessageBytes(message *pb.RaftMessage) int {
	byteCount := EntryOverheadBytes + 8*len(message.Probe.GetEntries())
	for _, entry := range message.Entries {
		byteCount += len(entry.Data) + EntryOverheadBytes
	}
	return byteCount
}
