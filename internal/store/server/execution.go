package server

import (
	"cmp"
	"reflect"

	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/proto/pb"
)

// scope is what a type of request needs before its handler runs.
type scope int

const (
	// scopeStore needs no leader.
	scopeStore scope = iota
	// scopeLeader needs the leader of the request's rows, even if it is frozen or not ready.
	scopeLeader
	// scopeShard and scopeScan also need leader.Leader.AdmitCall.
	scopeShard
	// scopeScan is repeated by the client if a restore has advanced during the request.
	scopeScan
	// scopeWrite has no function: leader.Leader.ServeWrite admits the write, and responds once it is applied.
	scopeWrite
)

// handler serves one type of request.
type handler struct {
	scope scope
	// serve fills response, unless it fails.
	serve func(c call, response *pb.Response) error
}

// call is the argument of a handler. leader is nil only in scopeStore.
type call struct {
	leader.Call
	*clientStream
	leader *leader.Leader
}

// executeCall is the path of every request. l is the result of leader.Set.FindLeader.
func (s *clientStream) executeCall(c leader.Call, l *leader.Leader) {
	h, isKnown := handlers[reflect.TypeOf(c.Body)]
	if !isKnown {
		h = unknownRequestHandler
	}
	if read := c.GetRead(); read != nil {
		release, isAdmitted := s.server.Admission.AdmitRead(read)
		if !isAdmitted {
			c.ScheduleRetry()
			return
		}
		defer release()
	}
	var err error
	if h.scope >= scopeLeader && l == nil {
		err = pb.ErrWrongStore
	} else if h.scope == scopeShard || h.scope == scopeScan {
		c.AdmittedRestore, err = l.AdmitCall(c)
	}
	switch {
	case err != nil:
		s.Respond(c, nil, err)
	case h.scope == scopeWrite:
		l.ServeWrite(c)
	default:
		response := &pb.Response{}
		if err = h.serve(call{c, s, l}, response); h.scope == scopeScan {
			err = cmp.Or(c.CheckRestoreUnchanged(l), err)
		}
		s.Respond(c, response, err)
	}
}

// Respond implements leader.Stream. It is called once for each call.
func (s *clientStream) Respond(c leader.Call, response *pb.Response, err error) {
	c.Reservation.Release()
	if err != nil {
		response = &pb.Response{Failure: s.server.newFailure(c.Start, err)}
	} else if c.GetRead() != nil {
		response = s.holdIfLarge(response)
	}
	s.server.requestDurations.sampleLatency(c)
	response.Id = c.Id
	if c.IsLoneRead {
		s.sendOrEnqueue(response)
	} else {
		s.responses.Push(response)
	}
}
