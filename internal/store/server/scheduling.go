package server

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// A larger prewrite or get has a goroutine of its own.
	maxSharedPrewriteBytes = 2 << 10
	maxSharedKeyCount      = 8
	// maxSharedGetCount bounds the gets of one goroutine, since each may read the disk.
	maxSharedGetCount = 32
)

// scheduleRequests selects the goroutine on which each request reaches executeCall: this one for
// small writes, and one for the small gets of each shard. Any other request has a goroutine of its
// own, and so has one that must wait: it delays no other.
func (s *clientStream) scheduleRequests(requests []*pb.Request) {
	deadline := time.Now().Add(timing.StoreWaitTimeout)
	if len(requests) == 1 && requests[0].GetRead() != nil {
		s.startLoneRead(s.newCall(requests[0], deadline))
		return
	}
	defer s.server.Pipeline.Flush()
	writes, gets := map[*leader.Leader][]*pb.Request{}, map[*leader.Leader][]*pb.Request{}
	for _, request := range requests {
		switch l := s.server.Leaders.FindLeader(request); {
		case l != nil && l.IsReady() && isSmallWrite(request):
			writes[l] = append(writes[l], request)
		case l != nil && isSmallGet(request):
			gets[l] = append(gets[l], request)
		default:
			s.StartTask(func() { s.executeCall(s.newCall(request, deadline), l) })
		}
	}
	for l, requests := range writes {
		l.RunWriteBatch(func() {
			for _, request := range requests {
				c := s.newCall(request, deadline)
				c.IsInline = true
				s.executeCall(c, l)
			}
		})
	}
	for l, requests := range gets {
		for chunk := range slices.Chunk(requests, maxSharedGetCount) {
			s.StartTask(func() { s.newGetBatch(l, chunk, deadline).runGets() })
		}
	}
}

// startLoneRead serves the only request of a message, whose response will probably be alone too.
func (s *clientStream) startLoneRead(c leader.Call) {
	s.StartTask(func() {
		l := s.server.Leaders.FindLeader(c.Request)
		if c.IsLoneRead = true; l != nil && isSmallGet(c.Request) {
			c.Batch = &getBatch{confirmOnce: func() error { return l.ConfirmWithWrites(1) }}
		}
		s.executeCall(c, l)
	})
}

func (s *clientStream) newCall(request *pb.Request, deadline time.Time) leader.Call {
	return leader.Call{Request: request, Context: s.ctx, Stream: s, StreamOpenTime: s.openTime, Deadline: deadline}
}

func isSmallWrite(request *pb.Request) bool {
	switch request.Body.(type) {
	case *pb.Request_Prewrite, *pb.Request_Decide, *pb.Request_Resolve:
		prewrite := request.GetPrewrite()
		return len(prewrite.GetRows()) <= maxSharedPrewriteBytes && len(prewrite.GetCompressedRows()) == 0
	default:
		return false
	}
}

func isSmallGet(request *pb.Request) bool {
	keyCount := len(request.GetRead().GetKeys())
	return keyCount > 0 && keyCount <= maxSharedKeyCount
}

// getBatch serves small gets of one shard on one goroutine, with one confirmation of
// leadership. It implements leader.ReadBatch.
type getBatch struct {
	stream      *clientStream
	leader      *leader.Leader
	deadline    time.Time
	remaining   []*pb.Request
	confirmOnce func() error
}

// newGetBatch puts the gets that need no confirmation first, so that they never wait for a quorum. Those
// of Views follow, since they may restart without the coordinators, for which the others wait.
func (s *clientStream) newGetBatch(l *leader.Leader, requests []*pb.Request, deadline time.Time) *getBatch {
	stable := l.GetStableTimestamp()
	ordered := make([]*pb.Request, 0, len(requests))
	for _, group := range [...]struct{ isAboveStable, isView bool }{{false, false}, {false, true}, {true, true}, {true, false}} {
		for _, request := range requests {
			read := request.GetRead()
			if group.isView == (read.MinTimestamp != 0) && group.isAboveStable == (max(read.Timestamp, read.MinTimestamp, read.PreferredTimestamp) > stable) {
				ordered = append(ordered, request)
			}
		}
	}
	return &getBatch{stream: s, leader: l, deadline: deadline, remaining: ordered, confirmOnce: shareConfirmation(l, len(ordered))}
}

// shareConfirmation is sync.OnceValue, except that later callers wait on a channel. A wait for a mutex
// would stop the virtual time of a test.
func shareConfirmation(l *leader.Leader, getCount int) func() error {
	var isStarted atomic.Bool
	var err error
	done := make(chan struct{})
	return func() error {
		if !isStarted.Swap(true) {
			err = l.ConfirmWithWrites(getCount)
			close(done)
		}
		<-done
		return err
	}
}

func (b *getBatch) runGets() {
	for len(b.remaining) > 0 {
		c := b.stream.newCall(b.remaining[0], b.deadline)
		b.remaining, c.Batch = b.remaining[1:], b
		b.stream.executeCall(c, b.leader)
	}
}

func (b *getBatch) ConfirmLeadership() error { return b.confirmOnce() }

func (b *getBatch) Detach() {
	if len(b.remaining) > 0 {
		rest := *b
		b.remaining = nil
		b.stream.StartTask(rest.runGets)
	}
}
