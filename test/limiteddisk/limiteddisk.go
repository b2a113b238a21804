// Package limiteddisk simulates a disk whose free space follows the writes, deletions and
// preallocations of a node, and whose writes fail with ENOSPC once it has none.
package limiteddisk

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const ballastFileName = "BALLAST"

// Disk is the space of one node. It is safe for concurrent use.
type Disk struct {
	// ballastPath is a real file, since one in memory has no blocks.
	ballastPath string
	// LosesDeletedSpace simulates another program that takes the space of each deleted file before the node can.
	LosesDeletedSpace atomic.Bool

	mutex sync.Mutex
	// availableBytes is the free space plus the blocks of the ballast.
	availableBytes int64
}

// New returns a disk with freeBytes.
func New(t testing.TB, freeBytes int64) *Disk { return NewInDirectory(t.TempDir(), freeBytes) }

// NewInDirectory is New for a node whose ballast is in the real directory ballastDirectory.
func NewInDirectory(ballastDirectory string, freeBytes int64) *Disk {
	return &Disk{ballastPath: filepath.Join(ballastDirectory, ballastFileName), availableBytes: freeBytes}
}

// WrapFS returns fs with the space of d.
func (d *Disk) WrapFS(fs vfs.FS) vfs.FS { return limitedFS{fs, d} }

// GetBallastBytes returns the space that the node has preallocated.
func (d *Disk) GetBallastBytes() int64 {
	const statBlockBytes = 512
	var stat syscall.Stat_t
	if syscall.Stat(d.ballastPath, &stat) != nil {
		return 0
	}
	return stat.Blocks * statBlockBytes
}

// GetFreeBytes returns the space that any program can use.
func (d *Disk) GetFreeBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return max(d.availableBytes-d.GetBallastBytes(), 0)
}

// SetFreeBytes simulates the writes or deletions of another program.
func (d *Disk) SetFreeBytes(byteCount int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.availableBytes = byteCount + d.GetBallastBytes()
}

// SetAvailableBytes makes byteCount the sum of the free space and the ballast. It deletes a larger
// ballast, as if the node had used up its headroom.
func (d *Disk) SetAvailableBytes(byteCount int64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.availableBytes = byteCount; d.GetBallastBytes() <= byteCount {
		return nil
	}
	return vfs.Default.RemoveAll(d.ballastPath)
}

// allocateBytes takes up to byteCount of the free space, or frees a negative byteCount. It
// returns the part that did not fit.
func (d *Disk) allocateBytes(byteCount int64) (missingBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	allocatedBytes := min(byteCount, max(d.availableBytes-d.GetBallastBytes(), 0))
	d.availableBytes -= allocatedBytes
	return byteCount - allocatedBytes
}

type limitedFS struct {
	vfs.FS
	disk *Disk
}

// Unwrap lets a node find that it runs on the real file system, and so keep a restart record.
func (f limitedFS) Unwrap() vfs.FS { return f.FS }

func (f limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(f.disk.GetFreeBytes()), TotalBytes: 1 << 50}, nil
}

func (f limitedFS) Stat(name string) (vfs.FileInfo, error) {
	if f.PathBase(name) == ballastFileName {
		return vfs.Default.Stat(f.disk.ballastPath)
	}
	return f.FS.Stat(name)
}

// replaceFile frees the space of the file name, if there is one, once operation has succeeded.
func (f limitedFS) replaceFile(name string, operation func() error) error {
	info, statErr := f.FS.Stat(name)
	err := operation()
	if err == nil && statErr == nil && !f.disk.LosesDeletedSpace.Load() {
		f.disk.allocateBytes(-info.Size())
	}
	return err
}

func (f limitedFS) Remove(name string) error {
	if f.PathBase(name) == ballastFileName {
		return vfs.Default.Remove(f.disk.ballastPath)
	}
	return f.replaceFile(name, func() error { return f.FS.Remove(name) })
}

func (f limitedFS) Rename(oldName, newName string) error {
	return f.replaceFile(newName, func() error { return f.FS.Rename(oldName, newName) })
}

func (f limitedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file := limitedFile{disk: f.disk}
	err := f.replaceFile(name, func() (err error) {
		file.File, err = f.FS.Create(name, category)
		return err
	})
	return file, err
}

func (f limitedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if f.PathBase(name) == ballastFileName {
		return vfs.Default.OpenReadWrite(f.disk.ballastPath, category, options...)
	}
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return limitedFile{file, f.disk}, err
}

type limitedFile struct {
	vfs.File
	disk *Disk
}

// Write is used only for appends.
func (f limitedFile) Write(data []byte) (int, error) {
	return f.writePrefix(data, int64(len(data)), f.File.Write)
}

func (f limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	growthBytes := max(offset+int64(len(data))-info.Size(), 0)
	return f.writePrefix(data, growthBytes, func(prefix []byte) (int, error) { return f.File.WriteAt(prefix, offset) })
}

// writePrefix writes as much of data as fits. All of it would extend the file by growthBytes.
func (f limitedFile) writePrefix(data []byte, growthBytes int64, write func([]byte) (int, error)) (int, error) {
	missingBytes := int(f.disk.allocateBytes(growthBytes))
	count, err := write(data[:max(len(data)-missingBytes, 0)])
	if err == nil && missingBytes > 0 {
		err = syscall.ENOSPC
	}
	return count, err
}
