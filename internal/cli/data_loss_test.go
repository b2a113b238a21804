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
	for _, flag := range []string{"--rebuild-from", "--declare-lost"} {
		var stderr strings.Builder
		dataDirectory := filepath.Join(t.TempDir(), "data")
		arguments := []string{"coordinator", "--data-dir", dataDirectory, "--listen", "127.0.0.1:0", "--advertise", "127.0.0.1:1", "--coordinators", "127.0.0.1:1,127.0.0.1:2", flag, "127.0.0.1:2"}
		require.Equal(t, 2, Run(t.Context(), arguments, nil, io.Discard, &stderr))
		require.Contains(t, stderr.String(), flag+" requires --accept-data-loss")
		require.NoDirExists(t, dataDirectory)
	}
}
