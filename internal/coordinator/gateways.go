package coordinator

import (
	"context"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// ReportGateway implements pb.CoordinatorServer.
func (s server) ReportGateway(_ context.Context, report *pb.GatewayReport) (*pb.Empty, error) {
	return s.callLeader(func(l *leader) error {
		l.gateways.putReport(report.Name, report, timing.GatewayReportInterval)
		return nil
	})
}
