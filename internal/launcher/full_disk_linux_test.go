package launcher_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/launcher"
)

// runInMountNamespace repeats the calling test in a child process that may mount file systems, and runs test there.
func runInMountNamespace(t *testing.T, test func()) {
	const childVariable = "CUTWATER_TEST_IN_MOUNT_NAMESPACE"
	if os.Getenv(childVariable) != "" {
		test()
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), runMainVariable+"=", childVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER, Unshareflags: syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Skipf("this user cannot create a mount namespace: %v", err)
	}
	require.NoError(t, err, "%s", output)
}

// fillDisk takes all free blocks and inodes of the file system of directory.
func fillDisk(t *testing.T, directory string) {
	for {
		file, err := os.CreateTemp(directory, "filler")
		if err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
			return
		}
		for block := make([]byte, 1<<16); err == nil; {
			_, err = file.Write(block)
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.NoError(t, file.Close())
	}
}

// Failure: the launcher cannot write its own files, so it starts no node that could release its ballast.
func TestClusterStartsOnFullDisk(t *testing.T) {
	runInMountNamespace(t, func() {
		config := newConfig(t, launcher.Config{StoreCount: 1, WorkerCount: 1})
		mountPoint := config.DataDirectory
		require.NoError(t, syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=768m,nr_inodes=2000"))
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
		config.DataDirectory = filepath.Join(mountPoint, "cluster")
		cluster := startCluster(t, config)
		addInlink(t, cluster.GetEndpoint(), 1)
		for range 2 {
			require.NoError(t, cluster.Stop())
			fillDisk(t, mountPoint)
			cluster = startCluster(t, config)
			manifest := waitForManifest(t, config.DataDirectory, acceptAnyManifest)
			require.Equal(t, "1\n", runClientCommand(t, manifest.Endpoint, "", "count", "https://target.example/"))
		}
	})
}
