package replication

import (
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

const (
	logDirectory     = "/data/log/"
	runDirectory     = "/data/data/runs/"
	catalogDirectory = "/data/data/catalog/"
)

// diskFault calls a replaceable function before each file operation of a node.
type diskFault struct {
	f      *fixture
	inject atomic.Pointer[func(errorfs.Op) error]
}

// attachDiskFault restarts the node on a disk that can fail or block.
func (f *fixture) attachDiskFault(node *clustertest.Node) *diskFault {
	fault := &diskFault{f: f}
	node.WrapDisk = func(disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if inject := fault.inject.Load(); inject != nil {
				return (*inject)(operation)
			}
			return nil
		}))
	}
	restartWithDisk(node, node.Disk)
	return fault
}

func (d *diskFault) setInjector(inject func(errorfs.Op) error) { d.inject.Store(&inject) }

func (d *diskFault) removeInjector() { d.inject.Store(nil) }

// blockOperations delays the matching operations until unblock is called or the test ends.
func (d *diskFault) blockOperations(matches func(errorfs.Op) bool) (blockedCount *atomic.Int64, unblock func()) {
	blockedCount, unblocked := new(atomic.Int64), make(chan struct{})
	d.setInjector(func(operation errorfs.Op) error {
		if matches(operation) {
			blockedCount.Add(1)
			select {
			case <-unblocked:
			case <-d.f.ctx.Done():
			}
		}
		return nil
	})
	return blockedCount, func() { close(unblocked) }
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

func isWrite(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
}

func isLogFile(path string) bool { return strings.HasPrefix(path, logDirectory) }

func isRunFile(path string) bool { return strings.HasPrefix(path, runDirectory) }

func isCatalogFile(path string) bool { return strings.HasPrefix(path, catalogDirectory) }

func isLogSync(operation errorfs.Op) bool { return isSync(operation) && isLogFile(operation.Path) }

func isRunSync(operation errorfs.Op) bool { return isSync(operation) && isRunFile(operation.Path) }

func isCatalogSync(operation errorfs.Op) bool {
	return isSync(operation) && isCatalogFile(operation.Path)
}

// listFiles returns the sorted paths of the files with a suffix.
func listFiles(t *testing.T, disk vfs.FS, directory, suffix string) (paths []string) {
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, directory+name)
		}
	}
	require.NotEmpty(t, paths, "%s has no file with the suffix %s", directory, suffix)
	return paths
}

func readFile(t *testing.T, disk vfs.FS, path string) []byte {
	file, err := disk.Open(path)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

func overwriteFile(t *testing.T, disk vfs.FS, path string, offset int, data []byte) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(data, int64(offset))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
}
