package cli

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
)

func TestCommandsPassTheRequestLineLimitOfAProxy(t *testing.T) {
	t.Parallel()
	const maxRequestLineBytes = 8 << 10
	formatLongURL := func(index int) string {
		return fmt.Sprintf("https://long.example/%d/%s", index, strings.Repeat(";", 4000))
	}
	gateway, target := startSystem(t, clustertest.Options{}), formatLongURL(0)
	gateway.startWorker(t)
	gateway.indexLines(t, formatPageLine(formatLongURL(1), target), formatPageLine(formatLongURL(2), target))
	// A backup cursor has the bounds of its shard.
	for _, suffix := range []string{"a", "b"} {
		require.NoError(t, gateway.client.Split(t.Context(), "ln", strings.Repeat("x", 4000)+suffix))
	}
	proxy := gateway.interceptRequests(t, "/", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if len(request.RequestURI) > maxRequestLineBytes {
			response.WriteHeader(http.StatusRequestURITooLong)
			return
		}
		forward.ServeHTTP(response, request)
	})
	proxy.writeBackup(t)
	first := decodeResult[api.InlinksResponse](t, proxy.requireSuccess(t, "inlinks", target, "--limit", "1", "--json"))
	require.Contains(t, proxy.requireSuccess(t, "inlinks", target, "--cursor", first.NextCursor).stdout, formatLongURL(2))
	exported := decodeResult[exportResult](t, proxy.requireSuccess(t, "export", "--output-dir", t.TempDir(), "--url-prefix", target, "--json"))
	require.EqualValues(t, 2, exported.RowCounts[api.FileInlinks])
	proxy.requireSuccess(t, "block", "--url-prefix", target)
}
