package gateway

import (
	"cmp"
	"context"
	"math"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/security"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// reportBuild keeps the gateway in "upgrade status" until router is closed.
func reportBuild(router *routing.Router, name string, address net.Addr) {
	hostName, _ := os.Hostname() // The address may suffice.
	ctx, name := router.GetContext(), cmp.Or(name, hostName+"/"+address.String())
	sendReport := func() {
		// The next report replaces a failed one.
		_, _ = routing.CallCoordinator(ctx, router, pb.CoordinatorClient.ReportGateway, &pb.GatewayReport{Name: name, Build: rpc.GetBuild()})
	}
	// The first report replaces that of the previous binary, which would make finalize fail.
	sendReport()
	rpc.Repeat(ctx, timing.GatewayReportInterval, sendReport)
}

func (s *adminService) handleUpgradeStatus(ctx context.Context, _ *request) (any, error) {
	return admin.New(s.cluster).GetUpgradeStatus(ctx)
}

func (s *adminService) handleFinalizeUpgrade(ctx context.Context, _ *request) (any, error) {
	return admin.New(s.cluster).FinalizeUpgrade(ctx)
}

func (s *adminService) handleSetMaintenance(ctx context.Context, incoming *request) (any, error) {
	failureDomain, err := incoming.getRequired("failure_domain")
	if err != nil {
		return nil, err
	}
	duration, err := time.ParseDuration(incoming.parameters.Get("duration"))
	if err != nil || duration < 0 {
		return nil, newInvalidRequestError("parameter duration is %.100q, expected a duration such as 2h, or 0 to end the window", incoming.parameters.Get("duration"))
	}
	windows, err := admin.New(s.cluster).SetMaintenance(ctx, failureDomain, duration)
	return api.MaintenanceResponse{Windows: windows}, err
}

func (s *adminService) handleMaintenanceWindows(ctx context.Context, _ *request) (any, error) {
	windows, err := admin.New(s.cluster).ListMaintenanceWindows(ctx)
	return api.MaintenanceResponse{Windows: windows}, err
}

func (s *adminService) handleEvents(ctx context.Context, incoming *request) (any, error) {
	limit, err := incoming.getInteger("limit", math.MaxInt32, 1, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	kind := incoming.parameters.Get("kind")
	if kinds := listEventKinds(); kind != "" && !slices.Contains(kinds, kind) {
		return nil, newInvalidRequestError("parameter kind is %.100q, expected one of: %s", kind, strings.Join(kinds, ", "))
	}
	// Requests name the blocked patterns, which only that scope may list.
	filter := admin.EventFilter{OmitsRequests: incoming.grantedScope < security.ScopeAdmin, Kind: kind, Limit: int(limit)}
	if text := incoming.parameters.Get("since_time"); incoming.parameters.Has("since_time") {
		if filter.SinceTime, err = time.Parse(time.RFC3339, text); err != nil {
			return nil, newInvalidRequestError("parameter since_time is %.100q, expected an RFC 3339 time such as 2020-01-01T00:00:00Z", text)
		}
	}
	return admin.New(s.cluster).ListEvents(ctx, filter)
}
