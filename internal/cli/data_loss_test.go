package cli

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCoordinatorRefusesLossThatIsNotAccepted(t *testing.T) {
	t.Parallel()
	for flag, expected := range map[string]string{
		"--declare-lost":        "--declare-lost requires --accept-data-loss",
		"--rebuild-from":        "run 'cutwater recover'",
		"--rebuild-store-count": "run 'cutwater recover'",
		"--rebuild-cluster-id":  "run 'cutwater recover'",
	} {
		var stderr strings.Builder
		dataDirectory := filepath.Join(t.TempDir(), "data")
		arguments := []string{"coordinator", "--data-dir", dataDirectory, "--listen", "127.0.0.1:0", "--advertise", "127.0.0.1:1", "--coordinators", "127.0.0.1:1,127.0.0.1:2", flag, "127.0.0.1:2"}
		require.Equal(t, 2, Run(t.Context(), arguments, nil, io.Discard, &stderr))
		require.Contains(t, stderr.String(), expected)
		require.NoDirExists(t, dataDirectory)
	}
}

func TestRecoverShardsNamesItsReplacement(t *testing.T) {
	t.Parallel()
	result := runCommand(t, "recover-shards", "--accept-data-loss").requireExitCode(t, exitUsage)
	require.Contains(t, result.stderr, "run 'cutwater recover'")
}
