package node_test

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

func runNode(t *testing.T, directory, role string, runRole func(*node.Node) error) error {
	config := node.Config{DataDirectory: directory, ListenAddress: "127.0.0.1:0"}
	return node.Run(t.Context(), config, role, func(_ context.Context, n *node.Node) error { return runRole(n) })
}

func getNodeID(t *testing.T, directory string) (nodeID uint64) {
	require.NoError(t, runNode(t, directory, "store", func(n *node.Node) error {
		nodeID = n.GetID()
		return nil
	}))
	return nodeID
}

func TestIdentityLivesAsLongAsItsDirectory(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "data")
	nodeID := getNodeID(t, directory)
	require.Equal(t, nodeID, getNodeID(t, directory))
	require.NoError(t, os.RemoveAll(directory))
	require.NotEqual(t, nodeID, getNodeID(t, directory))
}

func TestUnusableDirectoryIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ fileName, content, expectedError string }{
		"newer format":     {"IDENTITY", `{"formatVersion": 999, "role": "store", "nodeId": "1", "newField": true}`, "format version 999"},
		"no format":        {"IDENTITY", `{}`, "format version 0"},
		"corrupt identity": {"IDENTITY", `{"formatVer`, "IDENTITY"},
		"other role":       {"IDENTITY", `{"formatVersion": 3, "role": "coordinator", "nodeId": "1"}`, "belongs to a coordinator"},
		"no identity":      {"notes.txt", "unrelated", "use an empty directory"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			path := filepath.Join(directory, test.fileName)
			require.NoError(t, os.WriteFile(path, []byte(test.content), 0o600))
			require.ErrorContains(t, runNode(t, directory, "store", func(*node.Node) error { return nil }), test.expectedError)
			entries, err := os.ReadDir(directory)
			require.NoError(t, err)
			require.Len(t, entries, 1)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, test.content, string(content))
		})
	}
}

func TestDirectoryInUseIsRefused(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	err := runNode(t, directory, "store", func(*node.Node) error {
		return runNode(t, directory, "store", func(*node.Node) error { return nil })
	})
	require.ErrorContains(t, err, "in use by another process")
}

func TestDirectoryStaysBoundToItsFirstCluster(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	joinCluster := func(clusterID uint64) error {
		return runNode(t, directory, "store", func(n *node.Node) error { return n.JoinCluster(clusterID, 0) })
	}
	require.NoError(t, joinCluster(1))
	require.ErrorContains(t, joinCluster(2), "belongs to cluster 1")
	require.NoError(t, joinCluster(1))
}

func TestOlderDirectoryGetsCurrentVersionBeforeRoleRuns(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "IDENTITY"), []byte(`{"formatVersion": 3, "role": "store", "nodeId": "7", "clusterId": "9"}`), 0o600))
	require.NoError(t, runNode(t, directory, "store", func(n *node.Node) error {
		identity, err := n.ReadFile("IDENTITY")
		checksum := crc32.ChecksumIEEE(pb.MustMarshal(&pb.NodeIdentity{
			FormatVersion: migration.MinClusterVersion, Role: "store", NodeId: 7, ClusterId: 9,
		}))
		require.JSONEq(t, fmt.Sprintf(
			`{"formatVersion": %d, "role": "store", "nodeId": "7", "clusterId": "9", "checksum": %d}`,
			migration.MinClusterVersion, checksum), string(identity))
		return err
	}))
}

// Failure: a flipped bit gives the node another ID, cluster or generation.
func TestFlippedBitInIdentityChangesNoValue(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	readIdentity := func(disk vfs.FS, change func(*node.Node) error) (values [3]uint64, err error) {
		config := node.Config{DataDirectory: "/data", FS: disk, Listener: bufconn.Listen(1)}
		err = node.Run(t.Context(), config, "store", func(_ context.Context, n *node.Node) error {
			err := change(n)
			values = [3]uint64{n.GetID(), n.GetClusterID(), n.GetGeneration()}
			return err
		})
		return values, err
	}
	var content []byte
	expected, err := readIdentity(disk, func(n *node.Node) (err error) {
		require.NoError(t, n.JoinCluster(12345, 678))
		content, err = n.ReadFile("IDENTITY")
		return err
	})
	require.NoError(t, err)
	for offset := range content {
		damaged, damagedDisk := slices.Clone(content), disk.CrashClone(vfs.CrashCloneCfg{})
		damaged[offset] ^= 1
		file, err := damagedDisk.Create("/data/IDENTITY", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(slices.Clone(damaged))
		require.NoError(t, errors.Join(err, file.Close()))
		if actual, err := readIdentity(damagedDisk, func(*node.Node) error { return nil }); err != nil {
			require.ErrorContains(t, err, "IDENTITY")
		} else {
			require.Equal(t, expected, actual, "%s", damaged)
		}
	}
}

// Failure: the node syncs an ancestor on a read-only file system that has no fsync.
func TestNodeStartsBelowDirectoryWithoutFsync(t *testing.T) {
	t.Parallel()
	for _, dataDirectory := range []string{"/mount", "/mount/new/data"} {
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync && operation.Path == "/" {
				return syscall.EINVAL
			}
			return nil
		}))
		config := node.Config{DataDirectory: dataDirectory, FS: disk, Listener: bufconn.Listen(1)}
		require.NoError(t, node.Run(t.Context(), config, "store", func(context.Context, *node.Node) error { return nil }), dataDirectory)
	}
}
