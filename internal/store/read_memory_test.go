package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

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

func TestHeldResponseIsCountedUntilItIsSentOrAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &store{Node: &node.Node{Config: node.Config{MemoryBudget: memory.MinStoreBudget}}}
		ctx, endStream := context.WithCancel(t.Context())
		origin, fetch := &clientStream{store: s, ctx: ctx}, call{clientStream: &clientStream{store: s, ctx: t.Context()}}
		large := &pb.ReadResponse{Changes: make([]byte, s.MemoryBudget.Scale(maxUnsentBytes))}
		holdResponse := func() uint64 {
			require.True(t, origin.admitResponse(large))
			id := origin.holdIfLarge(&pb.Response{Read: large}).HeldResponseId
			require.False(t, origin.admitResponse(large))
			return id
		}
		requirePending := func(id uint64) {
			_, err := fetch.fetchResponse(id)
			require.ErrorIs(t, err, errPending)
		}

		id := holdResponse()
		fetched, err := fetch.fetchResponse(id)
		require.NoError(t, err)
		require.Same(t, large, fetched)
		requirePending(id)
		// The first response is still unsent.
		requirePending(holdResponse())
		fetch.releaseResponses([]*pb.Response{{Read: fetched}})

		for _, abandon := range []func(){func() { time.Sleep(heldResponseTimeout) }, endStream} {
			require.Zero(t, s.unsentBytes.Load())
			id = holdResponse()
			abandon()
			synctest.Wait()
			requirePending(id)
		}
		require.Zero(t, s.unsentBytes.Load())
	})
}
