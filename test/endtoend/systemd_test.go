//go:build unix

package endtoend

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A node exits with 1 after a failure and with 2 after a Go panic, so no exit code may
// prevent its restart.
func TestSystemdRestartsNodeAfterAnyExit(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"coordinator", "store", "worker", "gateway"} {
		unit := readDeployFile(t, "systemd/cutwater-"+role+".service") + readDeployFile(t, "systemd/cutwater-.service.d/common.conf")
		require.Contains(t, unit, "\nRestart=always\n", role)
		require.NotContains(t, unit, "RestartPreventExitStatus", role)
	}
}

func TestSystemdGatewayWritesTemporaryFilesToItsCacheDirectory(t *testing.T) {
	t.Parallel()
	unit := readDeployFile(t, "systemd/cutwater-gateway.service")
	require.Contains(t, unit, "\nCacheDirectory=cutwater/gateway\n")
	require.Contains(t, unit, "\nEnvironment=TMPDIR=/var/cache/cutwater/gateway\n")
}
