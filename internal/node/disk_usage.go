package node

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
)

// syncOverheadBytes is the page that a sync writes out partly filled, and that the
// next append makes dirty again.
const syncOverheadBytes = 4096

// GetLogBytes returns the size of the Raft log's files, as last measured.
func (n *Node) GetLogBytes() int64 { return n.Disk.GetFileTotals(logDirectoryName).ByteCount }

// countingFS adds its writes and positioned reads to the usage of the process. The kernel's
// count of writes for a process is no substitute: it includes the whole page cache folio, of
// up to 2 MiB, each time a write makes one dirty.
type countingFS struct {
	vfs.FS
	readTimer *readTimer
	reads     *readScheduler
}

func (f countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.newCountingFile(f.FS.Create(name, category))
}

func (f countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.newCountingFile(f.FS.Open(name, options...))
}

func (f countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.newCountingFile(f.FS.OpenReadWrite(name, category, options...))
}

func (f countingFS) newCountingFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return countingFile{file, f.readTimer, f.reads}, nil
}

type countingFile struct {
	vfs.File
	readTimer *readTimer
	reads     *readScheduler
}

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	rpc.RecordFileRead()
	return f.readTimer.timeRead(func() (int, error) { return f.reads.readAt(systemFile{f.File}, buffer, offset) })
}

func (f countingFile) Write(data []byte) (int, error) {
	rpc.RecordDiskWrite(len(data))
	return f.File.Write(data)
}

func (f countingFile) WriteAt(data []byte, offset int64) (int, error) {
	rpc.RecordDiskWrite(len(data))
	return f.File.WriteAt(data, offset)
}

func (f countingFile) Sync() error {
	rpc.RecordDiskWrite(syncOverheadBytes)
	return f.File.Sync()
}

func (f countingFile) SyncData() error {
	rpc.RecordDiskWrite(syncOverheadBytes)
	return f.File.SyncData()
}

const (
	// retentionSpaceDivisor divides the space that the Raft log can use into its retention. For a
	// lagging follower the log grows to four times that, and its files take 1.4 times their entries.
	retentionSpaceDivisor = 8
	// minRetentionBytes limits the rate of the flushes that truncations cause.
	minRetentionBytes = 2 << 20
)

// logSpace implements multiraft.LogSpace.
type logSpace struct{ disk *diskspace.Budget }

func (s logSpace) HasLogSpace(byteCount int64) bool {
	return s.disk.GetSpareBytes(diskspace.Replication) >= byteCount
}

func (s logSpace) ReserveLogSpace(byteCount int64) { s.disk.ReserveForAppends(byteCount) }

func (s logSpace) GetMaxRetentionBytes() int64 {
	usableBytes := s.disk.GetFileTotals(logDirectoryName).ByteCount + s.disk.GetBufferSpaceBytes()
	return max(usableBytes/retentionSpaceDivisor, minRetentionBytes)
}
