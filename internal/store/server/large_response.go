package server

import (
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

// minAnnouncedBytes exempts the ordinary pages of a scan from the extra message.
const minAnnouncedBytes = 2 * leader.MaxResponseBytes

// prepareUnbatchedResponse keeps a response that is alone in its batch, and so may have any
// size, from ending the stream. It returns a failure in place of one that the client would
// reject, and announces one whose transfer could reach the client's idle timeout.
func (s *clientStream) prepareUnbatchedResponse(response *pb.Response, send func(*pb.ResponseBatch) error) *pb.Response {
	switch byteCount := response.SizeVT(); {
	case byteCount > rpc.MaxItemBytes:
		s.budget.ReleaseResponses([]*pb.Response{response})
		return &pb.Response{Id: response.Id, Failure: pb.NewFailure(pb.Failure_INTERNAL, "response has %d bytes; the limit is %d", byteCount, rpc.MaxItemBytes)}
	case byteCount >= minAnnouncedBytes:
		// If this fails, so does the send of the response.
		_ = send(&pb.ResponseBatch{NextBatchBytes: uint64(byteCount)})
	}
	return response
}
