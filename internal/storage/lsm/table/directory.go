package table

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

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/process/timeslice"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/iobudget"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

const fileSuffix = ".run"

// groupCacheDivisor gives the entryCache its share of Options.CacheBytes. With the default
// memory that is 32 MiB, or some seconds of a busy store's reads.
const groupCacheDivisor = 16

// Options configures a Directory.
type Options struct {
	FS     vfs.FS
	Path   string
	Schema kv.Schema
	// Disk, if not nil, is asked before each write. A flush waits for space. Any other
	// writer fails with diskspace.ErrNoSpace, and so returns what it has taken.
	Disk *diskspace.Budget
	// IOBudget, if not nil, paces the writers whose policy has IsThrottled.
	IOBudget *iobudget.Budget
	// Scheduler, if not nil, makes all writers yield, and those writers pause.
	Scheduler *timeslice.Scheduler
	// CacheBytes bounds the indexes, Bloom filters and decoded entries in memory.
	CacheBytes int64
	// BlockBytes is about what a point read decompresses in one run, or half of that in a
	// collected run. The default is 32 KiB, or down to 4 KiB for partitions under 8 MiB.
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
	Options Options
	handle  vfs.File
	cache   indexCache
	// blocks uses the space that cache does not need.
	groups, blocks *entryCache
	lastNumber     atomic.Uint64
	// recordHandle is that of GetRecordDirectory.
	recordHandle vfs.File
	fileBytes    atomic.Int64

	mutex sync.Mutex
	// files is nil once the directory is closed.
	files     map[uint64]*File
	filesByID map[FileID][]*File
	// isReserved has the arguments of ReserveFile.
	isReserved map[uint64]bool
	removals   sync.WaitGroup
}

// OpenDirectory opens or creates a directory; the caller syncs its parent. Open all
// stored runs, and then call OpenCopies and RemoveUnusedFiles, before any file is created.
func OpenDirectory(options Options) (d *Directory, err error) {
	options.SectionBytes, options.PartitionBytes = cmp.Or(options.SectionBytes, 256<<10), cmp.Or(options.PartitionBytes, 2<<30)
	// A partition is sampled and split between blocks, and so needs many.
	options.BlockBytes = cmp.Or(options.BlockBytes, int(min(max(options.PartitionBytes/256, 4<<10), 32<<10)))
	d = &Directory{Options: options, files: map[uint64]*File{}, filesByID: map[FileID][]*File{}, isReserved: map[uint64]bool{}}
	groupCacheBytes := options.CacheBytes / groupCacheDivisor
	d.groups, d.cache.capacityBytes = newEntryCache(bytesPerGroupSlot, func() int64 { return groupCacheBytes }), options.CacheBytes-groupCacheBytes
	d.blocks = newEntryCache(bytesPerBlockSlot, d.cache.getSpareBytes)
	if err := errors.Join(options.FS.MkdirAll(options.Path, 0o700), options.FS.MkdirAll(d.GetRecordDirectory(), 0o700)); err != nil {
		return nil, err
	}
	if d.handle, err = options.FS.OpenDir(options.Path); err != nil {
		return nil, err
	}
	if d.recordHandle, err = options.FS.OpenDir(d.GetRecordDirectory()); err != nil {
		return nil, errors.Join(err, d.handle.Close())
	}
	return d, nil
}

// RemoveUnusedFiles deletes what a crash has left behind: the files of no open run, and of
// none of copies, unless they are reserved.
func (d *Directory) RemoveUnusedFiles(copies ...*Copy) error {
	isReceived := map[uint64]bool{}
	for _, c := range copies {
		isReceived[c.GetNumber()] = true
	}
	names, err := d.Options.FS.List(d.Options.Path)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, name := range names {
		number, parseError := strconv.ParseUint(strings.TrimSuffix(name, fileSuffix), 10, 64)
		if parseError != nil || !strings.HasSuffix(name, fileSuffix) {
			continue
		}
		if d.lastNumber.Store(max(d.lastNumber.Load(), number)); d.files[number] == nil && !isReceived[number] && !d.isReserved[number] {
			err = errors.Join(err, d.Options.FS.Remove(d.GetPath(number)))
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
	d.WaitForRemovals()
	err := errors.Join(d.handle.Close(), d.recordHandle.Close())
	for _, f := range files {
		err = errors.Join(err, f.handle.Close())
	}
	return err
}

// WaitForRemovals returns once the released files are deleted.
func (d *Directory) WaitForRemovals() { d.removals.Wait() }

// GetFileBytes returns the size of the files that are open or being written.
func (d *Directory) GetFileBytes() int64 { return d.fileBytes.Load() }

// GetCachedIndexBytes returns the memory of the cached section indexes.
func (d *Directory) GetCachedIndexBytes() int64 { return d.cache.byteCount.Load() }

// GetPath returns the path of a run file.
func (d *Directory) GetPath(number uint64) string {
	return d.Options.FS.PathJoin(d.Options.Path, fmt.Sprintf("%012d%s", number, fileSuffix))
}

// OpenRuns opens stored runs, which the caller must release. If it fails, the
// files that it has opened stay open until Close, and so are not deleted.
func (d *Directory) OpenRuns(descriptors []RunDescriptor) (runs Runs, err error) {
	for _, descriptor := range descriptors {
		f, err := d.OpenFile(descriptor.FileNumber)
		if err != nil {
			return nil, err
		}
		runs = append(runs, &Run{RunDescriptor: descriptor, File: f})
	}
	return runs, nil
}

// OpenFile is OpenRuns for one file.
func (d *Directory) OpenFile(number uint64) (f *File, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if f = d.files[number]; f == nil {
		f = &File{directory: d, Number: number}
		if f.handle, err = d.Options.FS.Open(d.GetPath(number), vfs.RandomReadsOption); errors.Is(err, fs.ErrNotExist) {
			return nil, &CorruptionError{fmt.Errorf("%w: %w", ErrCorrupted, err), number}
		} else if err != nil {
			return nil, err
		}
		if err := f.readFileIndex(); err != nil {
			return nil, errors.Join(err, f.handle.Close())
		}
		d.files[number] = f
		d.fileBytes.Add(f.DiskBytes)
	}
	f.referenceCount.Add(1)
	return f, nil
}

// releaseFile deletes in the background: the last reference may be a query's, and
// unlinking a large file takes long.
func (d *Directory) releaseFile(f *File) {
	if invariants.Enabled {
		f.checkReferenced()
	}
	if f.referenceCount.Add(-1) > 0 {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files != nil {
		delete(d.files, f.Number)
		d.unindexFile(f)
		d.removals.Go(func() {
			d.cache.removeFile(f)
			// That visits every slot, and the files of followers are in none.
			if f.hasPointRead.Load() {
				d.blocks.removeFile(f)
			}
			_ = f.handle.Close()
			d.removeFile(f.Number)
			d.fileBytes.Add(-f.DiskBytes)
		})
	}
}

// removeFile leaves a file that it cannot delete to the next RemoveUnusedFiles.
func (d *Directory) removeFile(number uint64) { _ = d.Options.FS.Remove(d.GetPath(number)) }
