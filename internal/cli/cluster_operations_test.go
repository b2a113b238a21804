package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/migration"
)

func TestUpgradeMaintenanceAndEventsCommands(t *testing.T) {
	t.Parallel()
	system := startSystem(t, clustertest.Options{StoreCount: 3})
	require.Regexp(t, `store\s+store-3\s+running`, system.requireSuccess(t, "upgrade", "status").stdout)
	require.EqualValues(t, migration.MaxClusterVersion, decodeResult[admin.UpgradeStatus](t, system.requireSuccess(t, "upgrade", "finalize", "--json")).ClusterVersion)

	// A new cluster serves before its third replica has joined, and until then it cannot spare a store.
	require.Eventually(t, func() bool {
		return !strings.Contains(system.runCommand(t, "maintenance", "--failure-domain", "store-2", "--duration", "1h").stderr, "has no quorum")
	}, conditionTimeout, pollInterval)
	for _, arguments := range [][]string{{"maintenance", "--failure-domain", "store-2", "--duration", "1h"}, {"maintenance"}, {"status"}} {
		require.Regexp(t, `LEADERS\nstore-2\s+\S+Z\s+1\s`, system.requireSuccess(t, arguments...).stdout)
	}
	require.Contains(t, system.runCommand(t, "maintenance", "--failure-domain", "store-1", "--duration", "1h").requireExitCode(t, exitFailure).stderr, "has no quorum")
	system.runCommand(t, "maintenance", "--failure-domain", "store-2").requireExitCode(t, exitUsage)
	require.JSONEq(t, `{"windows":[]}`, system.requireSuccess(t, "maintenance", "--failure-domain", "store-2", "--duration", "0", "--json").stdout)

	require.Regexp(t, `failure_domain=store-1 from \S+ failed: refused`, system.requireSuccess(t, "events", "--kind", "maintenance").stdout)
	require.Empty(t, decodeResult[admin.EventLog](t, system.requireSuccess(t, "events", "--since-time", "2999-01-01T00:00:00+02:00", "--json")).Events)
	system.runCommand(t, "events", "--since-time", "yesterday").requireExitCode(t, exitUsage)
}
