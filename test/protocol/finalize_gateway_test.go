package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestFinalizeRefusesGatewayOfEarlierRelease(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		_, err := admin.New(f.client).GetUpgradeStatus(f.ctx)
		require.NoError(t, err)
		report := &pb.GatewayReport{Name: "gateway", Build: &pb.Build{Release: "v0.4.0", MaxClusterVersion: migration.FirstClusterVersion}}
		_, err = routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.ReportGateway, report)
		require.NoError(t, err)
		_, err = admin.New(f.client).FinalizeUpgrade(f.ctx)
		require.ErrorIs(t, err, admin.ErrRefused)
		require.ErrorContains(t, err, "gateway gateway supports only version 7")

		// The report of a stopped gateway expires.
		time.Sleep(3 * timing.GatewayReportInterval)
		_, err = admin.New(f.client).FinalizeUpgrade(f.ctx)
		require.NoError(t, err)
	})
}
