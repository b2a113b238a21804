package lsm

import (
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// Directory holds the run files and counts the memory of any number of trees.
type Directory struct {
	*table.Directory
	// heapBytes is the memory of all memtables, and treeBytes the part of the files that trees use.
	heapBytes, treeBytes atomic.Int64
	// flushBytes is the sum of estimateFlushBytes over all memtables.
	flushBytes  atomic.Int64
	changeCount atomic.Uint64
}

// OpenDirectory is table.OpenDirectory for trees.
func OpenDirectory(options table.Options) (*Directory, error) {
	files, err := table.OpenDirectory(options)
	if err != nil {
		return nil, err
	}
	return &Directory{Directory: files}, nil
}

// GetMemtableBytes returns the memory that all trees hold for unflushed entries.
func (d *Directory) GetMemtableBytes() int64 { return d.heapBytes.Load() }

// GetFlushBytes estimates the disk space that the unflushed entries of all trees will take.
func (d *Directory) GetFlushBytes() int64 { return d.flushBytes.Load() }

// GetOverheadBytes returns the disk space that no tree uses: the output of running writers,
// the dead ranges of files, and the files that await deletion.
func (d *Directory) GetOverheadBytes() int64 { return max(d.GetFileBytes()-d.treeBytes.Load(), 0) }

// GetChangeCount returns a number that grows with each change of a tree's partitions, or
// of whether it expects reads.
func (d *Directory) GetChangeCount() uint64 { return d.changeCount.Load() }
