package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/memory"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestLargeResponsesAreBoundedWithoutStarvingAStream(t *testing.T) {
	s := &store{Node: &node.Node{Config: node.Config{MemoryBudget: memory.MinStoreBudget}}}
	stalled, other := &clientStream{store: s}, &clientStream{store: s}
	newResponse := func(byteCount int64) *pb.ReadResponse {
		return &pb.ReadResponse{Cells: []*pb.Cell{{Value: make([]byte, byteCount)}}}
	}
	small, large := newResponse(1000), newResponse(s.MemoryBudget.Scale(maxUnsentBytes)/2)

	require.True(t, stalled.admitResponse(large))
	require.True(t, stalled.admitResponse(large))
	require.False(t, stalled.admitResponse(large))
	require.True(t, stalled.admitResponse(small))
	require.True(t, other.admitResponse(large))
	require.False(t, other.admitResponse(large))

	stalled.releaseResponses([]*pb.Response{{Read: large}, {}, {Read: large}, {Read: small}})
	require.Zero(t, stalled.unsentBytes.Load())
	require.EqualValues(t, large.SizeVT(), s.unsentBytes.Load())
	require.True(t, other.admitResponse(large))
}
