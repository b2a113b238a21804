package server

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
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

func TestPanicOfHandlerFailsOnlyItsRequest(t *testing.T) {
	requestType := reflect.TypeFor[*pb.Request_Describe]()
	original := handlers[requestType]
	defer func() { handlers[requestType] = original }()
	handlers[requestType] = handler{scopeStore, func(call, *pb.Response) error { panic("invalid state") }}
	stream := &clientStream{server: New(Config{}), responses: queue.New[*pb.Response]()}
	knownbug.ExpectFailure(t, "handler-panic-ends-store", func(t require.TestingT) {
		require.NotPanics(t, func() { stream.executeCall(leader.Call{Request: &pb.Request{Body: &pb.Request_Describe{}}}, nil) })
		require.NotNil(t, stream.responses.Take()[0].Failure)
	})
}
