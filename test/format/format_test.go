package format

import (
	"archive/zip"
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/cli"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/linkindex"
)

// dataDirectory is where a node of package clustertest keeps its data.
const dataDirectory = "/data"

// releasedClusterPath is the fixture of the oldest version that has been released.
const releasedClusterPath = "testdata/cluster-3.zip"

var (
	currentClusterPath = fmt.Sprintf("testdata/cluster-%d.zip", migration.DirectoryVersion)
	currentBackupPath  = fmt.Sprintf("testdata/backup-%d", migration.BackupVersion)
)

// forEachFixture runs test on the fixtures that match pattern, which include requiredPaths.
func forEachFixture(t *testing.T, pattern string, requiredPaths []string, test func(t *testing.T, path string)) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.Subset(t, paths, requiredPaths, `run "make format-fixtures"`)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { test(t, path) })
	}
}

func extractArchive(t *testing.T, path string) (directory string) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	return directory
}

func loadDisk(t *testing.T, directory, nodeName string) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	isCloned, err := vfs.Clone(vfs.Default, disk, filepath.Join(directory, nodeName), dataDirectory)
	require.NoError(t, err)
	require.True(t, isCloned, "the archive has no node %s", nodeName)
	return disk
}

// The nodes start on nearly full disks, and the archives have no preallocated headroom.
func TestEveryStoredClusterOpens(t *testing.T) {
	t.Parallel()
	forEachFixture(t, "testdata/cluster-*.zip", []string{releasedClusterPath, "testdata/cluster-4.zip", currentClusterPath}, func(t *testing.T, path string) {
		t.Parallel()
		directory := extractArchive(t, path)
		s := startSystem(t, clustertest.Options{CoordinatorCount: coordinatorCount, StoreCount: storeCount, GetDisk: func(nodeName string) *vfs.MemFS {
			disk := loadDisk(t, directory, nodeName)
			disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 10 << 20, TotalBytes: 1 << 40})
			return disk
		}})
		s.startGateway()
		s.runCommand("", "verify")
		for _, node := range slices.Concat(s.cluster.CoordinatorNodes, s.cluster.StoreNodes) {
			node.Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
		}
		s.requireContent()
		s.requireCheckpointConversion(filepath.Base(path) <= lastClusterWithoutTokens)
	})
}

func TestEveryStoredClusterIsRecovered(t *testing.T) {
	t.Parallel()
	forEachFixture(t, "testdata/cluster-*.zip", []string{releasedClusterPath}, func(t *testing.T, path string) {
		t.Parallel()
		directory := extractArchive(t, path)
		s := startSystem(t, clustertest.Options{CoordinatorCount: coordinatorCount, StoreCount: storeCount})
		for _, store := range s.cluster.StoreNodes {
			store.Stop()
			store.Disk = loadDisk(t, directory, store.Name)
		}
		s.cluster.Recover(s.cluster.StoreNodes...)
		s.client = s.cluster.NewClient()
		s.startGateway()
		s.runCommand("", "verify")
		s.requireContent()
	})
}

const lastClusterWithoutTokens = "cluster-6.zip"

// requireCheckpointConversion converts the index ID, which the release of the fixture has allocated.
func (s *system) requireCheckpointConversion(isExpected bool) {
	gateway, err := api.NewClient("http://" + s.endpoint)
	require.NoError(s.t, err)
	defer gateway.Close()
	indexID, err := gateway.GetIndexID(s.t.Context())
	require.NoError(s.t, err)
	converted, err := gateway.ConvertCheckpoint(s.t.Context(), indexID, indexID)
	if !isExpected {
		require.ErrorContains(s.t, err, "HTTP 410")
		return
	}
	require.NoError(s.t, err)
	require.Equal(s.t, indexID, converted.Checkpoint.Timestamp())
	s.runCommand("", "count", "https://example.com/", "--min-snapshot", converted.Checkpoint.String())
}

func TestEveryStoredBackupRestores(t *testing.T) {
	t.Parallel()
	forEachFixture(t, "testdata/backup-*", []string{"testdata/backup-1", "testdata/backup-2", currentBackupPath}, func(t *testing.T, path string) {
		t.Parallel()
		manifestPaths, err := filepath.Glob(filepath.Join(path, "manifest.json"))
		require.NoError(t, err)
		partitionPaths, err := filepath.Glob(filepath.Join(path, "partition-*", "manifest.json"))
		require.NoError(t, err)
		s := startSystem(t, clustertest.Options{})
		s.startGateway()
		for _, manifestPath := range append(manifestPaths, partitionPaths...) {
			s.runCommand("", "restore", "--input-dir", filepath.Dir(manifestPath))
		}
		s.requireContent()
	})
}

// describeFiles returns the modification time of everything in directory, and each file's hash.
func describeFiles(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		var content []byte
		if err == nil && !info.IsDir() {
			content, err = os.ReadFile(path)
		}
		if err == nil {
			descriptions[path] = fmt.Sprintf("%s %x", info.ModTime(), sha256.Sum256(content))
		}
		return err
	}))
	return descriptions
}

func requireRefusal(t *testing.T, expectedError string, arguments ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	var output strings.Builder
	require.Equal(t, 1, cli.Run(ctx, arguments, nil, t.Output(), &output), "exit code of %v", arguments)
	require.Contains(t, output.String(), expectedError)
}

func TestNewerDataDirectoryIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	directory := extractArchive(t, currentClusterPath)
	for _, nodeName := range []string{"coordinator-2", "store-2"} {
		path := filepath.Join(directory, nodeName, "IDENTITY")
		identity, err := os.ReadFile(path)
		require.NoError(t, err)
		identity = regexp.MustCompile(`"formatVersion":\s*\d+`).ReplaceAll(identity, fmt.Appendf(nil, `"newField": 1, "formatVersion": %d`, migration.DirectoryVersion+1))
		require.NoError(t, os.WriteFile(path, identity, 0o644))
	}
	expected, port := describeFiles(t, directory), findFreePort(t)
	address := fmt.Sprintf("127.0.0.1:%d", port)
	for _, arguments := range [][]string{
		{"coordinator", "--data-dir", filepath.Join(directory, "coordinator-2"), "--listen", address},
		{"store", "--data-dir", filepath.Join(directory, "store-2"), "--listen", address, "--coordinators", fmt.Sprintf("127.0.0.1:%d", port+1)},
		{"up", "--data-dir", directory, "--base-port", fmt.Sprint(port)},
	} {
		requireRefusal(t, fmt.Sprintf("has format version %d", migration.DirectoryVersion+1), arguments...)
		require.Equal(t, expected, describeFiles(t, directory), arguments[0])
	}
}

func TestNewerIndexSchemaIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	s := startSystem(t, clustertest.Options{})
	s.writeCells(func(transaction client.ReadWriter) {
		transaction.Set(client.Key{Table: linkindex.MetadataTable, Row: "schema_version", Column: "v"}, []byte("999"))
	})
	requireRefusal(t, `stored version is "999"`, s.addCoordinators("worker")...)
	requireRefusal(t, `stored version is "999"`, s.addCoordinators("gateway", "--listen", fmt.Sprintf("127.0.0.1:%d", findFreePort(t)))...)

	snapshot, err := s.client.NewSnapshot(t.Context())
	require.NoError(t, err)
	for cell, err := range snapshot.Scan(t.Context(), client.Range{Table: linkindex.MetadataTable}) {
		require.NoError(t, err)
		require.Equal(t, "999", string(cell.Value))
	}
	subscriptions, err := s.client.ListSubscriptions(t.Context())
	require.NoError(t, err)
	require.Empty(t, subscriptions)
}
