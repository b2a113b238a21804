package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/admission"
	"github.com/cutwater/cutwater/internal/memory"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

// errorRecorder is a leader.Stream that records the result of each call.
type errorRecorder struct {
	leader.Stream
	results chan error
}

func (r errorRecorder) Respond(_ leader.Call, _ *pb.Response, err error) { r.results <- err }

func TestLargeReadRequestsAreAdmittedByTheirBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{Admission: admission.NewController(admission.Config{MemoryBudget: memory.MinStoreBudget})})
		keys := []*pb.Cell{{Row: make([]byte, 16<<20)}}
		release, isAdmitted := s.Admission.AdmitRead(&pb.ReadRequest{Keys: keys})
		require.True(t, isAdmitted)

		recorder, startTime := errorRecorder{results: make(chan error)}, time.Now()
		request := &pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{Keys: keys}}}
		(&clientStream{server: s}).executeCall(leader.Call{Request: request, Stream: recorder}, nil)
		require.ErrorIs(t, <-recorder.results, pb.ErrPending)
		require.Equal(t, admission.RetryDelay, time.Since(startTime))

		for _, exempt := range []*pb.ReadRequest{{Keys: []*pb.Cell{{Row: []byte("row")}}}, {Keys: keys, IsIndexing: true}} {
			_, isAdmitted = s.Admission.AdmitRead(exempt)
			require.True(t, isAdmitted)
		}
		release()
		_, isAdmitted = s.Admission.AdmitRead(request.GetRead())
		require.True(t, isAdmitted)
	})
}
