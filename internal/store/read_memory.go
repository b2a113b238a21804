package store

import (
	"time"

	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// The size of a read is unknown until it has run. So a store bounds the reads that run
// at once, and discards a large response while too many others wait to be sent.
const (
	// maxEngineReads and maxUnsentBytes apply under the default memory budget.
	maxEngineReads = 64
	maxUnsentBytes = 256 << 20
	// minCountedBytes exempts small responses, which maxStreamRequests bounds.
	minCountedBytes = 64 << 10
	// discardDelay passes before the client is told to repeat a discarded read.
	discardDelay = 100 * time.Millisecond
)

func getCountedBytes(response *pb.ReadResponse) int64 {
	if byteCount := response.SizeVT(); byteCount >= minCountedBytes {
		return int64(byteCount)
	}
	return 0
}

// readWithinBudget is readWithSum for a response that is then sent.
func (l *leader) readWithinBudget(c call, request *pb.ReadRequest, admittedRestore *pb.RestoreState) (*pb.ReadResponse, error) {
	switch response, err := l.readWithSum(c, request); {
	case l.replica.state.Load().Restore != admittedRestore:
		// A restore that began during the read may have shown it part of the backup.
		return nil, errPending
	case err != nil:
		return response, err
	default:
		return c.admitOrDiscard(response)
	}
}

func (c call) admitOrDiscard(response *pb.ReadResponse) (*pb.ReadResponse, error) {
	if c.admitResponse(response) {
		return response, nil
	}
	c.prepareToWait()
	_ = rpc.Sleep(c.ctx, discardDelay)
	return nil, errPending
}

// admitResponse counts response as unsent, unless it must be discarded. Each stream may
// have one large response, so that a client that has stalled does not stop the others.
func (s *clientStream) admitResponse(response *pb.ReadResponse) bool {
	byteCount := getCountedBytes(response)
	if byteCount == 0 {
		return true
	}
	if s.unsentBytes.Load()+s.heldBytes.Load() > 0 && s.store.unsentBytes.Load() >= s.store.MemoryBudget.Scale(maxUnsentBytes) {
		return false
	}
	s.addUnsentBytes(byteCount)
	return true
}

func (s *clientStream) addUnsentBytes(byteCount int64) {
	s.unsentBytes.Add(byteCount)
	s.store.unsentBytes.Add(byteCount)
}

// releaseResponses is called once responses have been passed to the transport.
func (s *clientStream) releaseResponses(responses []*pb.Response) {
	if s.unsentBytes.Load() > 0 {
		for _, response := range responses {
			s.addUnsentBytes(-getCountedBytes(response.Read))
		}
	}
	clear(responses)
}
