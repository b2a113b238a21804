//go:build unix

package endtoend

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/test/reference"
)

// cluster is a data directory and the "cutwater up" that runs in it.
type cluster struct {
	dataDirectory string
	basePort      int
	endpoint      string
	// gateway has no credentials.
	gateway *api.Client
	hasTLS  bool

	supervisor *exec.Cmd
	// exited is closed once supervisor has exited.
	exited chan struct{}
}

// startCluster runs "cutwater up" with its default settings until the test ends.
func startCluster(t *testing.T) *cluster {
	t.Helper()
	return startClusterWithTLS(t, false)
}

func startClusterWithTLS(t *testing.T, hasTLS bool) *cluster {
	t.Helper()
	basePort, err := launcher.FindFreeBasePort(launcher.Config{})
	require.NoError(t, err)
	c := &cluster{dataDirectory: t.TempDir(), basePort: basePort, endpoint: fmt.Sprintf("http://127.0.0.1:%d", basePort), hasTLS: hasTLS}
	if hasTLS {
		c.endpoint = strings.Replace(c.endpoint, "http", "https", 1)
	}
	c.gateway, err = api.NewClient(c.endpoint)
	require.NoError(t, err)
	t.Cleanup(func() {
		c.gateway.Close()
		if t.Failed() {
			c.printLogs(t)
		}
		if c.exited != nil && !c.hasExited() {
			require.NoError(t, c.supervisor.Process.Signal(syscall.SIGTERM))
			_ = c.supervisor.Process.Signal(syscall.SIGCONT) // A failed test may leave it suspended.
			<-c.exited
			require.Zero(t, c.supervisor.ProcessState.ExitCode(), "exit code of up after SIGTERM")
			require.NoFileExists(t, c.getManifestPath())
		}
	})
	c.startSupervisor(t)
	return c
}

// startSupervisor returns once "cutwater up" has written a new cluster.json.
func (c *cluster) startSupervisor(t *testing.T) {
	t.Helper()
	staleManifest, _ := os.ReadFile(c.getManifestPath()) // Only a killed supervisor leaves one.
	log, err := os.OpenFile(c.dataDirectory+"-up.log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	require.NoError(t, err)
	defer log.Close()
	supervisor, exited := newCommand(context.Background(), "up", "--data-dir", c.dataDirectory, "--base-port", fmt.Sprint(c.basePort), fmt.Sprint("--tls=", c.hasTLS)), make(chan struct{})
	supervisor.Stderr = log
	require.NoError(t, supervisor.Start())
	c.supervisor, c.exited = supervisor, exited
	go func() {
		_ = supervisor.Wait() // ProcessState holds the outcome.
		close(exited)
	}()
	waitUntil(t, "up writes cluster.json", func() bool {
		require.False(t, c.hasExited(), "up exited before the cluster served")
		manifest, err := os.ReadFile(c.getManifestPath())
		return err == nil && string(manifest) != string(staleManifest)
	})
	require.Equal(t, c.endpoint, c.readManifest(t).Endpoint)
}

func (c *cluster) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

func (c *cluster) getManifestPath() string {
	return filepath.Join(c.dataDirectory, "cluster.json")
}

func (c *cluster) readManifest(t *testing.T) launcher.Manifest {
	t.Helper()
	text, err := os.ReadFile(c.getManifestPath())
	require.NoError(t, err)
	return decodeJSON[launcher.Manifest](t, string(text))
}

func (c *cluster) printLogs(t *testing.T) {
	const maxLineCount = 30
	paths, _ := filepath.Glob(filepath.Join(c.dataDirectory, "logs", "*"))
	for _, path := range append(paths, c.dataDirectory+"-up.log") {
		text, _ := os.ReadFile(path)
		lines := slices.Collect(strings.Lines(string(text)))
		t.Logf("the end of %s:\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-maxLineCount):], ""))
	}
}

// runClient returns the stdout of a client command, which must exit with 0.
func (c *cluster) runClient(t *testing.T, stdin io.Reader, arguments ...string) string {
	t.Helper()
	if c.hasTLS {
		// A flag in arguments overrides these.
		directory := filepath.Join(c.dataDirectory, "tls", "client")
		arguments = slices.Insert(arguments, 1, "--ca-file", filepath.Join(directory, "ca.crt"), "--token-file", filepath.Join(directory, "admin.token"))
	}
	stdout, err := runCommand(t.Context(), stdin, append(arguments, "--endpoint", c.endpoint, "--json")...)
	require.NoError(t, err)
	return stdout
}

func (c *cluster) requireVerified(t *testing.T) api.VerifyResponse {
	t.Helper()
	response := decodeJSON[api.VerifyResponse](t, c.runClient(t, nil, "verify"))
	require.True(t, response.OK)
	return response
}

// requireRestartCount detects a crash of a node, which "up" would otherwise hide.
func (c *cluster) requireRestartCount(t *testing.T, expectedCount int) {
	t.Helper()
	for _, process := range c.readManifest(t).Processes {
		require.True(t, process.Running, "%s has exited", process.Name)
		require.Equal(t, expectedCount, process.RestartCount, "restarts of %s", process.Name)
	}
}

// exportViews runs "export" and returns the directory of its files.
func (c *cluster) exportViews(t *testing.T) string {
	t.Helper()
	exportDirectory := filepath.Join(t.TempDir(), "export")
	c.runClient(t, nil, "export", "--output-dir", exportDirectory)
	return exportDirectory
}

// requireGeneratedCrawl waits for the index, and fails unless its export is the
// recomputation from the first changeCount changes of seed.
func (c *cluster) requireGeneratedCrawl(t *testing.T, seed uint64, changeCount int64) {
	t.Helper()
	c.runClient(t, nil, "wait")
	exportDirectory := c.exportViews(t)
	var expected reference.Index
	pipeGeneratedChanges(t, seed, changeCount, func(changes io.Reader) { require.NoError(t, expected.AddChanges(changes)) })
	requireNoDifferences(t, expected.CompareSettledExport, exportDirectory)
	c.requireVerified(t)
}

func requireExport(t *testing.T, expected *reference.Index, exportDirectory string) {
	t.Helper()
	requireNoDifferences(t, expected.CompareExport, exportDirectory)
}

func requireNoDifferences(t *testing.T, compareExport func(string) (reference.Comparison, error), exportDirectory string) {
	t.Helper()
	comparison, err := compareExport(exportDirectory)
	require.NoError(t, err)
	if differences := comparison.FormatDifferences(); differences != "" {
		require.FailNow(t, "the export differs from the reference", differences)
	}
	for _, file := range comparison {
		require.Positive(t, file.ExpectedRowCount, file.FileName)
		t.Logf("%s: all %d rows equal the reference", file.FileName, file.ExpectedRowCount)
	}
}

// requireConsistentExport fails unless the four views of an export are the
// recomputation from its own pages.
func requireConsistentExport(t *testing.T, exportDirectory string) {
	t.Helper()
	pages, err := os.Open(filepath.Join(exportDirectory, "pages.jsonl"))
	require.NoError(t, err)
	defer pages.Close()
	var expected reference.Index
	require.NoError(t, expected.AddChanges(pages))
	requireExport(t, &expected, exportDirectory)
}
