package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/migration"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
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
		knownbug.ExpectFailure(t, "old-gateway-serves-after-finalize", func(t require.TestingT) { require.ErrorIs(t, err, admin.ErrRefused) })
	})
}
