package gateway

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/base/sealed"
	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// Failure: finalize still sees the report of the old release, and refuses an upgraded gateway.
func TestGatewayReportsItsBuildAtStart(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)}).NewClient()
		time.Sleep(10 * time.Second) // A new leader lists no node before it has all heartbeats.
		go reportBuild(sealed.GetContent(cluster).GetRouter(), "restarted", &net.TCPAddr{})
		time.Sleep(timing.GatewayReportInterval / 10)
		status, err := admin.New(cluster).GetUpgradeStatus(t.Context())
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(status.Nodes, func(node admin.NodeBuild) bool { return node.Name == "restarted" }))
	})
}
