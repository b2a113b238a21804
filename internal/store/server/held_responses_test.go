package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestHeldResponseIsCountedUntilItIsSentOrAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{Admission: admission.NewController(admission.Config{MemoryBudget: memory.MinStoreBudget})})
		ctx, endStream := context.WithCancel(t.Context())
		origin, fetch := &clientStream{server: s, budget: s.Admission.OpenStreamBudget(), ctx: ctx}, call{clientStream: &clientStream{server: s, budget: s.Admission.OpenStreamBudget(), ctx: t.Context()}}
		large := &pb.ReadResponse{Changes: make([]byte, s.Admission.MemoryBudget.Scale(admission.MaxUnsentBytes))}
		holdResponse := func() uint64 {
			require.True(t, origin.budget.AdmitResponse(large))
			id := origin.holdIfLarge(&pb.Response{Read: large}).HeldResponseId
			require.False(t, origin.budget.AdmitResponse(large))
			return id
		}
		requirePending := func(id uint64) {
			_, err := fetch.fetchResponse(id)
			require.ErrorIs(t, err, pb.ErrPending)
		}

		id := holdResponse()
		fetched, err := fetch.fetchResponse(id)
		require.NoError(t, err)
		require.Same(t, large, fetched)
		requirePending(id)
		// The first response is still unsent.
		requirePending(holdResponse())
		fetch.budget.ReleaseResponses([]*pb.Response{{Read: fetched}})

		for _, abandon := range []func(){func() { time.Sleep(heldResponseTimeout) }, endStream} {
			require.Zero(t, s.Admission.GetUnsentBytes())
			id = holdResponse()
			abandon()
			synctest.Wait()
			requirePending(id)
		}
		require.Zero(t, s.Admission.GetUnsentBytes())
	})
}
