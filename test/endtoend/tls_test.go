//go:build unix

package endtoend

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/bench"
	"github.com/cutwater/cutwater/internal/launcher"
)

const expiryMetricName = "cutwater_certificate_expiry_timestamp_seconds"

func TestClusterWithTLS(t *testing.T) {
	t.Parallel()
	const seed, changeCount = 31, 2000
	c := startClusterWithTLS(t, true)
	manifest := c.readManifest(t)
	getPath := func(path string) string { return filepath.Join(manifest.TLSDirectory, path) }
	requireFailure := func(expected string, arguments ...string) {
		t.Helper()
		_, err := runCommand(t.Context(), strings.NewReader(`{"url":"http://a.com/","fetched_at":"2020-01-01T00:00:00Z","links":[]}`), arguments...)
		require.ErrorContains(t, err, expected)
	}

	connectionFlags := []string{"--endpoint", c.endpoint, "--ca-file", getPath("client/ca.crt")}
	requireFailure("unknown authority", "status", "--endpoint", c.endpoint)
	requireFailure("serves only TLS; use an https:// endpoint with --ca-file and --token-file", "status", "--endpoint", strings.TrimPrefix(c.endpoint, "https://"))
	requireFailure("HTTP 401", append(connectionFlags, "status")...)
	requireFailure("needs scope write", append(connectionFlags, "--token-file", getPath("client/read.token"), "ingest", "-")...)
	requireFailure("needs scope admin", append(connectionFlags, "--token-file", getPath("client/write.token"), "drain", "store-1")...)

	// A store that restarts must connect again.
	require.NoError(t, syscall.Kill(c.listProcesses(t, launcher.RoleStore)[0].PID, syscall.SIGKILL))
	pipeGeneratedChanges(t, seed, changeCount, func(changes io.Reader) {
		c.runClient(t, changes, "ingest", "-", "--token-file", getPath("client/write.token"))
	})
	c.requireGeneratedCrawl(t, seed, changeCount)

	foreignDirectory := t.TempDir()
	_, err := runCommand(t.Context(), nil, "cert", "--output-dir", foreignDirectory)
	require.NoError(t, err)
	for tlsDirectory, expected := range map[string]string{getPath("node"): "", "": "the peer requires TLS", filepath.Join(foreignDirectory, "node"): "unknown authority"} {
		program, err := client.Open(client.Config{Coordinators: manifest.Coordinators, TLSDirectory: tlsDirectory})
		require.NoError(t, err)
		defer program.Close()
		_, err = program.Update(t.Context(), func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: "test", Row: "row", Column: "column"}, []byte("value"))
			return nil
		})
		if expected == "" {
			require.NoError(t, err)
			continue
		}
		require.ErrorIs(t, err, client.ErrIncompatibleCluster)
		require.ErrorContains(t, err, expected)
		nodeFlags := []string{"--coordinators", strings.Join(manifest.Coordinators, ","), "--tls-dir", tlsDirectory}
		requireFailure("cannot use any coordinator", append(nodeFlags, "worker")...)
		requireFailure("cannot use any coordinator", append(nodeFlags, "store", "--data-dir", t.TempDir(), "--listen", "127.0.0.1:0", "--advertise", "127.0.0.1:1")...)
	}

	stdout := c.runClient(t, nil, "bench", "oracle", "--tls-dir", getPath("node"), "--duration", "200ms", "--rate", "1000", "--clients", "2", "--output", "")
	require.True(t, decodeJSON[bench.Report](t, stdout).Passed)

	_, metrics := fetchURL(t, "http://"+c.listProcesses(t, launcher.RoleGateway)[0].MonitorAddress+"/metrics")
	for _, name := range []string{"node", "gateway"} {
		require.Contains(t, metrics, fmt.Sprintf("%s{certificate=%q}", expiryMetricName, name))
	}

	paths, err := filepath.Glob(filepath.Join(c.dataDirectory, "logs", "*"))
	require.NoError(t, err)
	published := stdout + metrics
	for _, path := range append(paths, c.getManifestPath(), c.dataDirectory+"-up.log") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		published += string(content)
	}
	require.Contains(t, published, "handshake failed")
	for _, scope := range []string{"read", "write", "admin"} {
		token, err := os.ReadFile(getPath(fmt.Sprintf("client/%s.token", scope)))
		require.NoError(t, err)
		require.NotContains(t, published, strings.TrimSpace(string(token)))
	}
}
