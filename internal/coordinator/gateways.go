package coordinator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// gatewayReportTTL outlasts the loss of one report.
const gatewayReportTTL = 5 * timing.GatewayReportInterval / 2

// gatewayTable has the gateways that have recently reported. It only informs operators. The zero
// value is empty, and it is safe for concurrent use.
type gatewayTable struct {
	// entries has a *gatewayEntry for each name.
	entries sync.Map
}

type gatewayEntry struct {
	report *pb.GatewayReport
	expiry time.Time
}

// ReportGateway implements pb.CoordinatorServer.
func (s server) ReportGateway(_ context.Context, report *pb.GatewayReport) (*pb.Empty, error) {
	return s.callLeader(func(l *leader) error {
		l.gateways.entries.Store(report.Name, &gatewayEntry{report, time.Now().Add(gatewayReportTTL)})
		return nil
	})
}

// listGateways returns them by name, and removes the expired entries.
func (t *gatewayTable) listGateways(now time.Time) (reports []*pb.GatewayReport) {
	for name, value := range t.entries.Range {
		if entry := value.(*gatewayEntry); now.After(entry.expiry) {
			t.entries.CompareAndDelete(name, entry)
		} else {
			reports = append(reports, entry.report)
		}
	}
	slices.SortFunc(reports, func(first, second *pb.GatewayReport) int { return cmp.Compare(first.Name, second.Name) })
	return reports
}
