package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/node"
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
		return runNode(t, directory, "store", func(n *node.Node) error { return n.JoinCluster(clusterID) })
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
		require.JSONEq(t, fmt.Sprintf(`{"formatVersion": %d, "role": "store", "nodeId": "7", "clusterId": "9"}`, node.FormatVersion), string(identity))
		return err
	}))
}
