//go:build unix

package endtoend

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/launcher"
)

func TestInitialLoadSurvivesKillsInEachStage(t *testing.T) {
	t.Parallel()
	const changeCount = 3000
	c, directory := startCluster(t), t.TempDir()
	changes, err := runCommand(t.Context(), nil, "generate", "--seed", fmt.Sprint(*seedFlag), "--changes", fmt.Sprint(changeCount))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "crawl.jsonl"), []byte(changes), 0o600))
	arguments := []string{"ingest", "--initial-load", "--concurrency", "8", "--checkpoint", filepath.Join(directory, ".checkpoint"), directory}

	gatewayURL, err := url.Parse(c.endpoint)
	require.NoError(t, err)
	for _, stage := range []struct {
		path        string
		killedNames []string
	}{
		{"/v1/initial-load/pages", []string{"gateway-1", "store-1"}},
		{"/v1/initial-load/derive", []string{"gateway-1", "store-1", "store-2", "store-3"}},
	} {
		// The first request of the stage passes. The others take effect, but get no response.
		var responseCount atomic.Int64
		forward := httputil.NewSingleHostReverseProxy(gatewayURL)
		forward.ModifyResponse = func(response *http.Response) error {
			if response.Request.URL.Path == stage.path && response.StatusCode == http.StatusOK && responseCount.Add(1) > 1 {
				<-response.Request.Context().Done()
			}
			return nil
		}
		proxy := httptest.NewServer(forward)
		load := newCommand(t.Context(), append(arguments, "--endpoint", proxy.URL)...)
		require.NoError(t, load.Start())
		waitUntil(t, "the load has reached "+stage.path, func() bool { return responseCount.Load() > 1 })
		killed := slices.DeleteFunc(c.readManifest(t).Processes, func(process launcher.Process) bool { return !slices.Contains(stage.killedNames, process.Name) })
		require.Len(t, killed, len(stage.killedNames))
		killProcesses(t, killed)
		require.NoError(t, load.Process.Kill())
		require.Error(t, load.Wait())
		proxy.Close()
		c.waitForRestart(t, killed)
	}
	c.runClient(t, nil, arguments...)
	c.requireGeneratedCrawl(t, *seedFlag, changeCount)
}
