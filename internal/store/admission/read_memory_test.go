package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestLargeResponsesAreBoundedWithoutStarvingAStream(t *testing.T) {
	s := NewController(Config{MemoryBudget: memory.MinStoreBudget})
	stalled, other := s.OpenStreamBudget(), s.OpenStreamBudget()
	newResponse := func(byteCount int64) *pb.ReadResponse {
		return &pb.ReadResponse{Cells: []*pb.Cell{{Value: make([]byte, byteCount)}}}
	}
	small, large := newResponse(1000), newResponse(s.MemoryBudget.Scale(MaxUnsentBytes)/2)

	require.True(t, stalled.AdmitResponse(large))
	require.True(t, stalled.AdmitResponse(large))
	require.False(t, stalled.AdmitResponse(large))
	require.True(t, stalled.AdmitResponse(small))
	require.True(t, other.AdmitResponse(large))
	require.False(t, other.AdmitResponse(large))

	stalled.ReleaseResponses([]*pb.Response{{Read: large}, {}, {Read: large}, {Read: small}})
	require.Zero(t, stalled.unsentBytes.Load())
	require.EqualValues(t, large.SizeVT(), s.unsentBytes.Load())
	require.True(t, other.AdmitResponse(large))
}
