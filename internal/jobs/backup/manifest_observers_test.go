package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Version 1 replaced each byte that is not UTF-8 by three, which the last step of a restore refuses.
func TestManifestWithAlteredObserverNameIsRefusedUntilItHasItsBytes(t *testing.T) {
	t.Parallel()
	prefix := `{"format_version": 1, "observers": [{"name": "` + strings.Repeat("x", 31) + `\ufffd"`
	_, err := decodeManifest([]byte(prefix + `}]}`))
	require.ErrorContains(t, err, "name_base64")
	_, err = decodeManifest([]byte(prefix + `, "name_base64": "eMM="}]}`))
	require.NoError(t, err)
}
