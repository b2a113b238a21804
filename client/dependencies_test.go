package client

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublicPackagesImportNoStorageEngine(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "./...", "../observer/...", "../combine/...", "../linkindex", "../crawl").Output()
	require.NoError(t, err)
	paths := strings.Fields(string(output))
	require.Contains(t, paths, "github.com/cutwater/cutwater/internal/protocol/rowcodec")
	for _, path := range paths {
		require.NotRegexp(t, `cutwater/internal/(storage/(lsm|mvcc|diskspace)|store|multiraft)\b|pebble|sentry`, path)
	}
}
