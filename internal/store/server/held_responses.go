package server

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/proto/pb"
)

// A stream delivers in order, so on a slow link a large response would delay all later ones. A
// client cannot know the size of a read beforehand. So the store holds a large result and responds
// with its ID, and the client fetches it over another connection.
const (
	// minHeldBytes take a quarter of a second at 1 MiB/s.
	minHeldBytes = 256 << 10
	// heldResponseTimeout only frees the response of a client that has stalled. A later fetch
	// is told to repeat the read.
	heldResponseTimeout = time.Minute
)

// heldResponses maps each ID to a *heldResponse. IDs are random, so that one from before a
// restart matches no other response.
type heldResponses struct{ byID sync.Map }

type heldResponse struct {
	read         *pb.ReadResponse
	releaseBytes func()
	// cancel ends the wait for the timeout.
	cancel context.CancelFunc
}

// holdIfLarge returns what to send in place of response, whose read the budget has counted.
func (s *clientStream) holdIfLarge(response *pb.Response) *pb.Response {
	byteCount := admission.GetCountedBytes(response.Read)
	if byteCount < minHeldBytes {
		return response
	}
	id := rand.Uint64() | 1
	ctx, cancel := context.WithTimeout(s.ctx, heldResponseTimeout)
	s.server.heldResponses.byID.Store(id, &heldResponse{response.Read, s.budget.HoldBytes(byteCount), cancel})
	context.AfterFunc(ctx, func() { s.server.heldResponses.takeResponse(id) })
	return &pb.Response{HeldResponseId: id}
}

// takeResponse stops holding and counting a response. It returns nil for an unknown id.
func (h *heldResponses) takeResponse(id uint64) *pb.ReadResponse {
	value, exists := h.byID.LoadAndDelete(id)
	if !exists {
		return nil
	}
	held := value.(*heldResponse)
	held.cancel()
	held.releaseBytes()
	return held.read
}

// fetchResponse moves a held response to the stream of c.
func (c call) fetchResponse(id uint64) (*pb.ReadResponse, error) {
	if response := c.server.heldResponses.takeResponse(id); response != nil {
		return c.admitOrDiscard(response)
	}
	return nil, pb.ErrPending
}

func (c call) admitOrDiscard(response *pb.ReadResponse) (*pb.ReadResponse, error) {
	if c.budget.AdmitResponse(response) {
		return response, nil
	}
	c.PrepareToWait()
	_ = rpc.Sleep(c.ctx, admission.RetryDelay)
	return nil, pb.ErrPending
}
