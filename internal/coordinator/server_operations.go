package coordinator

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/coordinator/eventlog"
	"github.com/cutwater/cutwater/internal/coordinator/maintenance"
	"github.com/cutwater/cutwater/proto/pb"
)

// callWithCompleteStatus is callLeader for a decision that depends on which stores run.
func (s server) callWithCompleteStatus(call func(*leader, *pb.ClusterStatus) error) (*pb.Empty, error) {
	return s.callLeader(func(l *leader) error {
		if l.term.IsNew() {
			return status.Error(codes.Unavailable, "the leader has not received the heartbeats of all running stores")
		}
		l.operatorMutex.Lock()
		defer l.operatorMutex.Unlock()
		if err := l.term.ConfirmLeadership(); err != nil {
			return err
		}
		return call(l, s.buildStatus(l))
	})
}

// SetMaintenance implements pb.CoordinatorServer.
func (s server) SetMaintenance(_ context.Context, request *pb.MaintenanceRequest) (*pb.Empty, error) {
	return s.callWithCompleteStatus(func(l *leader, cluster *pb.ClusterStatus) error {
		if err := maintenance.CheckRequest(cluster, request); err != nil {
			return status.Error(codes.FailedPrecondition, err.Error())
		}
		now := l.term.Clock()
		if request.DurationMs == 0 && !l.term.State.GetMaintenanceEnd(request.FailureDomain).After(now) {
			// A later end would postpone a rebuild.
			return nil
		}
		return l.term.Propose(&pb.CoordinatorCommand{MaintenanceWindow: &pb.MaintenanceWindow{FailureDomain: request.FailureDomain, EndMs: now.UnixMilli() + request.DurationMs}})
	})
}

// RecordEvent implements pb.CoordinatorServer.
func (s server) RecordEvent(_ context.Context, event *pb.Event) (*pb.Empty, error) {
	if byteCount := event.SizeVT(); byteCount > eventlog.MaxEventBytes {
		return nil, status.Errorf(codes.FailedPrecondition, "the event has %d bytes, expected at most %d", byteCount, eventlog.MaxEventBytes)
	}
	return s.callLeader(func(l *leader) error {
		return l.term.Propose(&pb.CoordinatorCommand{EventLog: &pb.EventLog{Events: []*pb.Event{event}}})
	})
}

// ListEvents implements pb.CoordinatorServer.
func (s server) ListEvents(_ context.Context, request *pb.ListEventsRequest) (*pb.EventLog, error) {
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	if err := l.term.ConfirmLeadership(); err != nil {
		return nil, err
	}
	return l.term.State.Events.ListEvents(request, l.term.Clock()), nil
}
