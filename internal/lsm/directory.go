package lsm

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/diskspace"
)

const fileSuffix = ".run"

// blockCacheDivisor gives data blocks their share of Options.CacheBytes. With the default
// memory that is 3,000 blocks, or a second of a busy store's reads.
const blockCacheDivisor = 16

// Options configures a Directory.
type Options struct {
	FS     vfs.FS
	Path   string
	Schema Schema
	// Disk, if not nil, is asked before each write. A flush waits for space. Any other
	// writer fails with diskspace.ErrNoSpace, and so returns what it has taken.
	Disk *diskspace.Budget
	// CacheBytes bounds the indexes, Bloom filters and data blocks in memory.
	CacheBytes int64
	// BlockBytes is about what a point read decodes in one run, or half of that in a
	// compressed run. The default is 4 KiB.
	BlockBytes int
	// SectionBytes is how much of a file one index and filter cover. The default is
	// 256 KiB.
	SectionBytes int
	// PartitionBytes is the size of a partition before compression, within a factor of
	// two. The default is 2 GiB.
	PartitionBytes int64
}

// Directory holds the run files of any number of trees.
type Directory struct {
	options    Options
	handle     vfs.File
	cache      indexCache
	blocks     blockCache
	lastNumber atomic.Uint64
	// recordHandle is that of getRecordDirectory.
	recordHandle vfs.File
	// heapBytes is the memory of all memtables.
	heapBytes   atomic.Int64
	changeCount atomic.Uint64
	// fileBytes is the size of the files that are open or being written, and treeBytes the
	// part of it that trees use.
	fileBytes, treeBytes atomic.Int64
	// compactionSyncMutex is held by a compaction during a sync and the pause after it.
	compactionSyncMutex sync.Mutex

	mutex sync.Mutex
	// files is nil once the directory is closed.
	files    map[uint64]*file
	removals sync.WaitGroup
}

// OpenDirectory opens or creates a directory; the caller syncs its parent. Open all
// stored runs, and then call OpenReceivers and RemoveUnusedFiles, before any file is created.
func OpenDirectory(options Options) (d *Directory, err error) {
	options.BlockBytes, options.SectionBytes = cmp.Or(options.BlockBytes, 4<<10), cmp.Or(options.SectionBytes, 256<<10)
	options.PartitionBytes = cmp.Or(options.PartitionBytes, 2<<30)
	d = &Directory{options: options, files: map[uint64]*file{}}
	// A block of a collected run has twice BlockBytes, and the key of its last entry.
	blockCacheBytes := options.CacheBytes / blockCacheDivisor
	d.blocks, d.cache.capacityBytes = newBlockCache(blockCacheBytes, options.BlockBytes*5/2), options.CacheBytes-blockCacheBytes
	if err := errors.Join(options.FS.MkdirAll(options.Path, 0o700), options.FS.MkdirAll(d.getRecordDirectory(), 0o700)); err != nil {
		return nil, err
	}
	if d.handle, err = options.FS.OpenDir(options.Path); err != nil {
		return nil, err
	}
	if d.recordHandle, err = options.FS.OpenDir(d.getRecordDirectory()); err != nil {
		return nil, errors.Join(err, d.handle.Close())
	}
	return d, nil
}

// RemoveUnusedFiles deletes what a crash has left behind: the files of no open run, and of
// none of receivers.
func (d *Directory) RemoveUnusedFiles(receivers ...*Receiver) error {
	isReceived := map[uint64]bool{}
	for _, receiver := range receivers {
		for _, c := range receiver.copies {
			isReceived[c.layout.number] = true
		}
	}
	names, err := d.options.FS.List(d.options.Path)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, name := range names {
		number, parseError := strconv.ParseUint(strings.TrimSuffix(name, fileSuffix), 10, 64)
		if parseError != nil || !strings.HasSuffix(name, fileSuffix) {
			continue
		}
		if d.lastNumber.Store(max(d.lastNumber.Load(), number)); d.files[number] == nil && !isReceived[number] {
			err = errors.Join(err, d.options.FS.Remove(d.getPath(number)))
		}
	}
	return err
}

// Close closes all files. Runs that are released afterwards stay on disk.
func (d *Directory) Close() error {
	d.mutex.Lock()
	files := d.files
	d.files = nil
	d.mutex.Unlock()
	d.removals.Wait()
	err := errors.Join(d.handle.Close(), d.recordHandle.Close())
	for _, f := range files {
		err = errors.Join(err, f.handle.Close())
	}
	return err
}

// GetMemtableBytes returns the memory that all trees hold for unflushed entries.
func (d *Directory) GetMemtableBytes() int64 { return d.heapBytes.Load() }

// GetOverheadBytes returns the disk space that no tree uses: the output of running writers,
// the dead ranges of files, and the files that await deletion.
func (d *Directory) GetOverheadBytes() int64 { return max(d.fileBytes.Load()-d.treeBytes.Load(), 0) }

// GetChangeCount returns a number that grows with each change of a tree's partitions, or
// of whether it expects reads.
func (d *Directory) GetChangeCount() uint64 { return d.changeCount.Load() }

func (d *Directory) getPath(number uint64) string {
	return d.options.FS.PathJoin(d.options.Path, fmt.Sprintf("%012d%s", number, fileSuffix))
}

// OpenRuns opens stored runs, which the caller must release. If it fails, the
// files that it has opened stay open until Close, and so are not deleted.
func (d *Directory) OpenRuns(descriptors []RunDescriptor) (runs Runs, err error) {
	for _, descriptor := range descriptors {
		f, err := d.openFile(descriptor.FileNumber)
		if err != nil {
			return nil, err
		}
		runs = append(runs, &Run{RunDescriptor: descriptor, file: f})
	}
	return runs, nil
}

func (d *Directory) openFile(number uint64) (f *file, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if f = d.files[number]; f == nil {
		f = &file{directory: d, number: number}
		if f.handle, err = d.options.FS.Open(d.getPath(number), vfs.RandomReadsOption); errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%w: %w", ErrCorrupted, err)
		} else if err != nil {
			return nil, err
		}
		if err := f.readFileIndex(); err != nil {
			return nil, errors.Join(err, f.handle.Close())
		}
		d.files[number] = f
		d.fileBytes.Add(f.diskBytes)
	}
	f.referenceCount.Add(1)
	return f, nil
}

// releaseFile deletes in the background: the last reference may be a query's, and
// unlinking a large file takes long.
func (d *Directory) releaseFile(f *file) {
	if f.referenceCount.Add(-1) > 0 {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files != nil {
		delete(d.files, f.number)
		d.removals.Go(func() {
			d.cache.removeFile(f)
			_ = f.handle.Close()
			d.removeFile(f.number)
			d.fileBytes.Add(-f.diskBytes)
		})
	}
}

// removeFile leaves a file that it cannot delete to the next RemoveUnusedFiles.
func (d *Directory) removeFile(number uint64) { _ = d.options.FS.Remove(d.getPath(number)) }
