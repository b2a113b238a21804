//go:build unix

package endtoend

import (
	"fmt"
	"io/fs"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/test/knownbug"
)

func TestRollingUpgradeMarksBackupOfPreviousRelease(t *testing.T) {
	if !*upgradeFlag {
		t.Skip("run by make check-upgrade")
	}
	const pageURL = "https://example.com/"
	oldBinary, source, directory := buildPreviousRelease(t), startDeployment(t, 3), t.TempDir()
	runOldCommand := func(d *deployment, arguments ...string) (string, error) {
		command := newCommand(t.Context(), append(arguments, "--endpoint", d.endpoint)...)
		command.Path = oldBinary
		output, err := command.CombinedOutput()
		return string(output), err
	}
	source.runClient(t, strings.NewReader(`{"url":"`+pageURL+`","fetched_at":"2020-01-01T00:00:00Z","links":[]}`), "ingest", "-")
	output, err := runOldCommand(source, "backup", "--output-dir", directory)
	require.NoError(t, err, output)

	oldTarget := newDeployment(t, 3)
	for _, p := range oldTarget.listProcesses() {
		p.binaryPath = oldBinary
	}
	startProcesses(oldTarget.listProcesses()...)
	waitUntilReady(oldTarget.listProcesses()...)
	output, err = runOldCommand(oldTarget, "restore", "--input-dir", directory)
	require.Error(t, err, output)
	require.Contains(t, output, "schema version")

	target := startDeployment(t, 3)
	output, err = runOldCommand(target, "restore", "--input-dir", directory)
	require.NoError(t, err, output)
	target.runClient(t, nil, "wait")
	require.Contains(t, target.runClient(t, nil, "page", pageURL), `"fetched_at":"2020-01-01T00:00:00`)
}

func TestRollingUpgradeMarksBackupThroughGatewayOfPreviousRelease(t *testing.T) {
	if !*upgradeFlag {
		t.Skip("run by make check-upgrade")
	}
	oldBinary, source := buildPreviousRelease(t), newDeployment(t, 3)
	oldGateway := source.newProcesses("gateway", 1, "--shutdown-delay=0")[0]
	startProcesses(source.listProcesses()...)
	waitUntilReady(source.listProcesses()...)
	oldGateway.binaryPath, oldGateway.name = oldBinary, "old-gateway"
	startProcesses(oldGateway)
	waitUntilReady(oldGateway)
	// readSchemaVersion sends the requests whose path has oldPathPrefix to the old gateway, as a load balancer may.
	readSchemaVersion := func(usesOldCommand bool, oldPathPrefix string) (string, error) {
		proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
			address := strings.TrimPrefix(source.endpoint, "http://")
			if strings.HasPrefix(request.In.URL.Path, oldPathPrefix) {
				address = oldGateway.address
			}
			request.SetURL(&url.URL{Scheme: "http", Host: address})
		}})
		defer proxy.Close()
		directory := t.TempDir()
		command := newCommand(t.Context(), "backup", "--output-dir", directory, "--endpoint", proxy.URL)
		if usesOldCommand {
			command.Path = oldBinary
		}
		output, commandErr := command.CombinedOutput()
		manifest, err := backup.ReadManifest(t.Context(), location.Local(directory))
		if commandErr != nil {
			require.ErrorIs(t, err, fs.ErrNotExist)
			return "", fmt.Errorf("%w: %s", commandErr, output)
		}
		require.NoError(t, err)
		return manifest.SchemaVersion, nil
	}
	for _, usesOldCommand := range []bool{false, true} {
		_, err := readSchemaVersion(usesOldCommand, "/")
		require.ErrorContains(t, err, "upgrade this gateway")
	}
	schemaVersion, err := readSchemaVersion(false, "/v1/backup/plan")
	require.NoError(t, err)
	require.Contains(t, schemaVersion, "cluster8")
	t.Run("old command", func(t *testing.T) {
		schemaVersion, err := readSchemaVersion(true, "/v1/backup/plan")
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "old-command-and-gateway-write-unmarked-backup", func(t require.TestingT) { require.Contains(t, schemaVersion, "cluster8") })
	})
}
