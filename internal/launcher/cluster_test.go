package launcher_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/cli"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/test/environment"
)

const (
	// runMainVariable makes a child of the test binary act as the cutwater binary.
	runMainVariable = "CUTWATER_TEST_RUN_MAIN"
	// conditionTimeout only ends a test that would hang.
	conditionTimeout = 2 * time.Minute
	pollInterval     = 20 * time.Millisecond
)

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		os.Exit(cli.Main())
	}
	if err := os.Setenv(runMainVariable, "1"); err != nil {
		panic(err)
	}
	environment.ClearClientVariables()
	m.Run()
}

func newConfig(t *testing.T, config launcher.Config) launcher.Config {
	var err error
	config.DataDirectory = t.TempDir()
	config.BasePort, err = launcher.FindFreeBasePort(config)
	require.NoError(t, err)
	return config
}

func startCluster(t *testing.T, config launcher.Config) *launcher.Cluster {
	cluster, err := launcher.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	return cluster
}

// waitForManifest returns cluster.json once it exists and satisfies condition.
func waitForManifest(t *testing.T, dataDirectory string, condition func(launcher.Manifest) bool) (manifest launcher.Manifest) {
	t.Helper()
	var decodeErr error
	require.Eventually(t, func() bool {
		content, err := os.ReadFile(filepath.Join(dataDirectory, "cluster.json"))
		if err != nil {
			return false
		}
		manifest = launcher.Manifest{}
		decodeErr = json.Unmarshal(content, &manifest)
		return decodeErr != nil || condition(manifest)
	}, conditionTimeout, pollInterval)
	require.NoError(t, decodeErr, "cluster.json must be replaced atomically")
	return manifest
}

func acceptAnyManifest(launcher.Manifest) bool { return true }

func findProcess(processes []launcher.Process, name string) launcher.Process {
	return processes[slices.IndexFunc(processes, func(process launcher.Process) bool { return process.Name == name })]
}

// isAlive reports whether pid exists and is not a zombie, which an orphan stays
// where no init process reaps it.
func isAlive(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err == nil {
		return !strings.Contains(string(status), "(zombie)")
	}
	return syscall.Kill(pid, 0) == nil
}

func isAnyAlive(processes []launcher.Process) bool {
	return slices.ContainsFunc(processes, func(process launcher.Process) bool { return isAlive(process.PID) })
}

func runClientCommand(t *testing.T, endpoint, stdin string, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	var stdout, stderr strings.Builder
	require.Zero(t, cli.Run(ctx, append(arguments, "--endpoint", endpoint), strings.NewReader(stdin), &stdout, &stderr), stderr.String())
	return stdout.String()
}

// addInlink commits page number pageNumber, and requires that the target of all
// such pages then has pageNumber inlinks.
func addInlink(t *testing.T, endpoint string, pageNumber int) {
	t.Helper()
	line := fmt.Sprintf(`{"url":"https://source.example/%d","fetched_at":"2020-01-01T00:00:00Z","links":["https://target.example/"]}`, pageNumber)
	runClientCommand(t, endpoint, line, "ingest", "-")
	runClientCommand(t, endpoint, "", "wait")
	require.Equal(t, fmt.Sprintln(pageNumber), runClientCommand(t, endpoint, "", "count", "https://target.example/"))
}

func TestClusterServesStopsAndReopens(t *testing.T) {
	config := newConfig(t, launcher.Config{
		StoreCount: 4, WorkerCount: 1, EnableDebug: true, Retention: time.Minute, DeadStoreTimeout: time.Hour,
		SplitBytes: 8 << 20, StoreMemory: 512 << 20, LogRetentionBytes: 64 << 20, MaxBacklog: 5000, WorkerConcurrency: 2,
	})
	cluster := startCluster(t, config)
	processes := cluster.ListProcesses()
	require.Equal(t, launcher.Manifest{Endpoint: fmt.Sprintf("http://127.0.0.1:%d", config.BasePort), Coordinators: cluster.ListCoordinators(), Processes: processes},
		waitForManifest(t, config.DataDirectory, acceptAnyManifest))
	require.Len(t, processes, 3+4+1+1)
	require.Equal(t, filepath.Join(config.DataDirectory, "store-4"), findProcess(processes, "store-4").DataDirectory)
	addInlink(t, cluster.GetEndpoint(), 1)
	for _, process := range processes {
		response, err := http.Get("http://" + process.MonitorAddress + "/debug/pprof/heap")
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode, process.Name)
	}

	_, err := launcher.Start(t.Context(), newConfigIn(t, config.DataDirectory))
	require.ErrorIs(t, err, launcher.ErrDirectoryInUse)
	require.ErrorContains(t, err, fmt.Sprintf("pid %d", os.Getpid()))
	require.FileExists(t, filepath.Join(config.DataDirectory, "cluster.json"))

	require.NoError(t, cluster.Stop())
	require.False(t, isAnyAlive(processes))
	require.NoFileExists(t, filepath.Join(config.DataDirectory, "cluster.json"))
	for _, process := range processes {
		log, err := os.ReadFile(process.LogFile)
		require.NoError(t, err)
		require.Contains(t, string(log), "msg=stopped", process.Name)
	}

	reopened := startCluster(t, launcher.Config{DataDirectory: config.DataDirectory})
	require.Equal(t, cluster.GetEndpoint(), reopened.GetEndpoint())
	require.Len(t, reopened.ListProcesses(), 3+4+launcher.DefaultWorkerCount+1)
	addInlink(t, reopened.GetEndpoint(), 2)
}

// newConfigIn returns a Config for dataDirectory on ports of its own.
func newConfigIn(t *testing.T, dataDirectory string) launcher.Config {
	config := newConfig(t, launcher.Config{})
	config.DataDirectory = dataDirectory
	return config
}

func TestReopenedClusterKeepsTLS(t *testing.T) {
	config := newConfig(t, launcher.Config{StoreCount: 1, WorkerCount: 1, EnableTLS: true})
	first := startCluster(t, config)
	require.NoError(t, first.Stop())
	config.EnableTLS = false
	second := startCluster(t, config)
	require.Equal(t, fmt.Sprintf("https://127.0.0.1:%d", config.BasePort), second.GetEndpoint())
	require.Equal(t, first.GetCredentials(), second.GetCredentials())
}

func TestKilledNodesAreRestarted(t *testing.T) {
	config := newConfig(t, launcher.Config{WorkerCount: 1})
	cluster := startCluster(t, config)
	addInlink(t, cluster.GetEndpoint(), 1)
	for index, name := range []string{"gateway-1", "worker-1", "coordinator-1", "store-1"} {
		killed := findProcess(cluster.ListProcesses(), name)
		require.NoError(t, cluster.KillProcess(name))
		manifest := waitForManifest(t, config.DataDirectory, func(manifest launcher.Manifest) bool {
			return findProcess(manifest.Processes, name).PID != killed.PID
		})
		restarted := findProcess(manifest.Processes, name)
		require.True(t, restarted.Running)
		require.Equal(t, 1, restarted.RestartCount)
		require.False(t, isAlive(killed.PID))
		addInlink(t, cluster.GetEndpoint(), index+2)
	}
	require.ErrorContains(t, cluster.KillProcess("store-9"), `no node named "store-9"`)
}

func TestStoreIsRestartedWithoutItsDirectory(t *testing.T) {
	config := newConfig(t, launcher.Config{})
	cluster := startCluster(t, config)
	addInlink(t, cluster.GetEndpoint(), 1)
	store := findProcess(cluster.ListProcesses(), "store-2")
	require.NoError(t, syscall.Kill(store.PID, syscall.SIGSTOP))
	require.NoError(t, os.Rename(store.DataDirectory, filepath.Join(t.TempDir(), "removed")))
	require.NoError(t, cluster.KillProcess(store.Name))
	require.Eventually(t, func() bool {
		entries, _ := os.ReadDir(store.DataDirectory)
		return len(entries) > 0
	}, conditionTimeout, pollInterval)
	addInlink(t, cluster.GetEndpoint(), 2)
}

func TestStartFailsIfAPortIsBusy(t *testing.T) {
	config := newConfig(t, launcher.Config{})
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", config.BasePort+5))
	require.NoError(t, err)
	defer listener.Close()
	_, err = launcher.Start(t.Context(), config)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	require.ErrorContains(t, err, fmt.Sprintf("port %d is not available", config.BasePort+5))
}

// Failure: a cluster whose nodes have not bound their ports yet loses them to a second one.
func TestStartFailsIfAStartingClusterHasAPort(t *testing.T) {
	first := newConfig(t, launcher.Config{Executable: filepath.Join(t.TempDir(), "cutwater")})
	startedPath := first.Executable + ".started"
	require.NoError(t, os.WriteFile(first.Executable, []byte("#!/bin/sh\ntouch \"$0.started\"\nexec cat\n"), 0o755))
	ctx, cancel := context.WithCancel(t.Context())
	firstResult := make(chan error, 1)
	go func() {
		_, err := launcher.Start(ctx, first)
		firstResult <- err
	}()
	defer func() {
		cancel()
		require.ErrorIs(t, <-firstResult, context.Canceled)
	}()
	require.Eventually(t, func() bool {
		_, err := os.Stat(startedPath)
		return err == nil
	}, conditionTimeout, pollInterval)

	second, err := launcher.Start(t.Context(), launcher.Config{DataDirectory: t.TempDir(), BasePort: first.BasePort})
	if err == nil {
		require.NoError(t, second.Stop())
	}
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	require.ErrorContains(t, err, "another local cluster uses it")
}

// The snapshot is of the running cluster, so the restart records show that it lacks writes.
func TestClusterStartsAfterAllCoordinatorsLostWrites(t *testing.T) {
	for name, testCase := range map[string]struct {
		config         launcher.Config
		roles          []launcher.Role
		nextPageNumber int
	}{
		"only the coordinators, with a drained store": {launcher.Config{StoreCount: 4}, []launcher.Role{launcher.RoleCoordinator}, 3},
		"three stores with TLS":                       {launcher.Config{EnableTLS: true}, []launcher.Role{launcher.RoleCoordinator, launcher.RoleStore}, 2},
		"one store":                                   {launcher.Config{StoreCount: 1}, []launcher.Role{launcher.RoleCoordinator, launcher.RoleStore}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			config, snapshotDirectory := newConfig(t, testCase.config), t.TempDir()
			cluster := startCluster(t, config)
			if config.EnableTLS {
				t.Setenv("CUTWATER_CA_FILE", cluster.GetCredentials().CAFile)
				t.Setenv("CUTWATER_TOKEN", cluster.GetCredentials().Token)
			}
			addInlink(t, cluster.GetEndpoint(), 1)
			if config.StoreCount > 3 {
				runClientCommand(t, cluster.GetEndpoint(), "", "drain", "store-4")
			}
			restored := slices.DeleteFunc(cluster.ListProcesses(), func(process launcher.Process) bool { return !slices.Contains(testCase.roles, process.Role) })
			copyRunningNodes(t, cluster, restored, snapshotDirectory)
			addInlink(t, cluster.GetEndpoint(), 2)
			// Each coordinator's log gets an entry at least every 5 s.
			time.Sleep(6 * time.Second)
			require.NoError(t, cluster.Stop())
			for _, process := range restored {
				require.NoError(t, os.RemoveAll(process.DataDirectory))
				require.NoError(t, os.Rename(filepath.Join(snapshotDirectory, process.Name), process.DataDirectory))
			}
			if config.StoreCount > 3 {
				config.StoreCount = 3
			}
			for run, start := range []func(*testing.T, launcher.Config) *launcher.Cluster{startRolledBackCluster, startCluster} {
				cluster = start(t, config)
				addInlink(t, cluster.GetEndpoint(), testCase.nextPageNumber+run)
				require.NoError(t, cluster.Stop())
				require.Len(t, listFormerDirectories(t, config), 1)
			}
		})
	}
}

// copyRunningNodes pauses the processes, so that the copies are of one instant.
func copyRunningNodes(t *testing.T, cluster *launcher.Cluster, processes []launcher.Process, outputDirectory string) {
	t.Helper()
	for _, process := range processes {
		require.NoError(t, cluster.SignalProcess(process.Name, syscall.SIGSTOP))
	}
	for _, process := range processes {
		// A write that was under way can still replace a file.
		require.Eventually(t, func() bool {
			path := filepath.Join(outputDirectory, process.Name)
			return os.RemoveAll(path) == nil && os.CopyFS(path, os.DirFS(process.DataDirectory)) == nil
		}, conditionTimeout, pollInterval)
	}
	for _, process := range processes {
		require.NoError(t, cluster.SignalProcess(process.Name, syscall.SIGCONT))
	}
}

func TestStartReportsWhyNodesFail(t *testing.T) {
	writeScript := func(body string) string {
		path := filepath.Join(t.TempDir(), "cutwater")
		require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\n"+body+"\n"), 0o755))
		return path
	}
	for expectedMessage, config := range map[string]launcher.Config{
		"no such file or directory":                    {Executable: filepath.Join(t.TempDir(), "missing")},
		"exit status 2: cutwater: unknown flag":        {Executable: writeScript("echo 'cutwater: unknown flag'; echo 'Run --help'; exit 2")},
		"store-3: exit status 1: cutwater: store fail": {Executable: writeScript(`echo "cutwater: $1 failed"; exit 1`), StartTimeout: 3 * time.Second},
	} {
		config = newConfig(t, config)
		_, err := launcher.Start(t.Context(), config)
		require.ErrorContains(t, err, expectedMessage)
		require.NoFileExists(t, filepath.Join(config.DataDirectory, "cluster.json"))
	}
}

// startUp runs the up command as a process, and returns once it has replaced any
// cluster.json that lists previous.
func startUp(t *testing.T, config launcher.Config, previous launcher.Manifest) (*exec.Cmd, launcher.Manifest) {
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.Command(executable, "up", "--data-dir", config.DataDirectory, "--base-port", strconv.Itoa(config.BasePort))
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		// Both fail if the test has already waited for the exit.
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
	})
	return command, waitForManifest(t, config.DataDirectory, func(manifest launcher.Manifest) bool {
		return len(previous.Processes) == 0 || manifest.Processes[0].PID != previous.Processes[0].PID
	})
}

func TestNodesDoNotOutliveUp(t *testing.T) {
	config := newConfig(t, launcher.Config{})
	command, manifest := startUp(t, config, launcher.Manifest{})
	addInlink(t, manifest.Endpoint, 1)
	require.NoError(t, command.Process.Kill())
	require.Eventually(t, func() bool { return !isAnyAlive(manifest.Processes) }, conditionTimeout, pollInterval)

	// This run starts over a stale cluster.json; the next, while this one is still dying.
	command, manifest = startUp(t, config, manifest)
	addInlink(t, manifest.Endpoint, 2)
	require.NoError(t, command.Process.Kill())
	command, manifest = startUp(t, config, manifest)
	addInlink(t, manifest.Endpoint, 3)

	require.NoError(t, syscall.Kill(findProcess(manifest.Processes, "worker-1").PID, syscall.SIGSTOP))
	require.NoError(t, command.Process.Signal(syscall.SIGINT))
	require.NoError(t, command.Wait())
	require.False(t, isAnyAlive(manifest.Processes))
	require.NoFileExists(t, filepath.Join(config.DataDirectory, "cluster.json"))
}

// Where there is no parent death signal, only this ends the nodes of a killed launcher.
func TestNodeExitsWhenItsStdinIsClosed(t *testing.T) {
	config := newConfig(t, launcher.Config{})
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), executable, "worker", "--exit-on-stdin-close", fmt.Sprintf("--coordinators=127.0.0.1:%d", config.BasePort))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "msg=stopped")
}
