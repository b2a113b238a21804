package raftlog

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupted is wrapped by the errors that report damaged or missing data
// that had been synced.
var ErrCorrupted = errors.New("raft log is corrupted")

var errClosed = errors.New("raft log is closed")

// limits holds the sizes that shape a Log. They are not part of the file format.
type limits struct {
	// segmentBytes is the upper bound of getSegmentBytes.
	segmentBytes uint32
	// chunkBytes bounds what is read from disk to serve one small entry.
	chunkBytes int
	cacheBytes int
	// replayedSegmentCount is how many of the last segments Open reads and verifies whole, at least 1.
	replayedSegmentCount int
}

var defaultLimits = limits{segmentBytes: 16 << 20, chunkBytes: 32 << 10, cacheBytes: 64 << 20, replayedSegmentCount: 4}

// Log is the shared log of a node. Write and Close need one caller at a time;
// the other methods may run concurrently with them and with each other, and
// see each Write whole, once it has been written and, if requested, synced.
type Log struct {
	limits    limits
	directory logDirectory
	failure   atomic.Pointer[error]

	// indexMutex guards index and is never held during I/O. The writer reads
	// index without it.
	indexMutex sync.RWMutex
	index      logIndex

	// segmentMutex guards segments. A reader holds it from before it looks up
	// extents until it has read them, so that their files are not recycled. The
	// writer reads segments without it, and never holds it during I/O.
	segmentMutex sync.RWMutex
	segments     []*segment // consecutive numbers

	// Only the writer uses the remaining fields.
	tail          tailState
	tailRecorder  TailRecorder // may be nil
	spareSegments []uint32     // files below the first segment, kept for reuse
	buffer        []byte
	pendingRanges map[ID]indexRange
	// hasRelocationSpace may be nil.
	hasRelocationSpace func(byteCount int64) bool
}

// Open recovers the log in directory, or creates an empty one, and locks the
// directory. It drops a torn tail; everything that it recovers is durable.
//
// Damaged or missing synced data gives an error that wraps ErrCorrupted. The
// exception is damage after a crash that also destroys every later record and
// sync marker of the last segment: only MarkTail distinguishes it from a torn tail.
// Damaged entries in segments that are not replayed give that error when they are read.
func Open(fs vfs.FS, directory string, options ...Option) (*Log, error) {
	return openWithLimits(fs, directory, defaultLimits, options...)
}

// OpenReadOnly is Open for an existing log that no process is writing. It takes no lock and changes no file,
// and the result must not be written. isTruncated is as in Tail.
func OpenReadOnly(fs vfs.FS, directory string) (log *Log, isTruncated bool, err error) {
	if log, err = Open(fs, directory, func(l *Log) { l.directory.isReadOnly = true }); err != nil {
		return nil, false, err
	}
	return log, log.tail.isTruncated, nil
}

// An Option configures a Log before Open recovers it.
type Option func(*Log)

// WithRelocationCheck postpones each copy of byteCount from an old segment for which hasSpace
// returns false. A copy that waits for disk space would block all later writes.
func WithRelocationCheck(hasSpace func(byteCount int64) bool) Option {
	return func(l *Log) { l.hasRelocationSpace = hasSpace }
}

func openWithLimits(fs vfs.FS, directory string, limits limits, options ...Option) (*Log, error) {
	l := &Log{
		limits:    limits,
		directory: logDirectory{fs: fs, path: directory},
		index: logIndex{
			groups: map[ID]*group{},
			usage:  segmentUsage{liveBytes: map[uint32]int64{}},
			cache:  entryCache{capacityBytes: limits.cacheBytes},
		},
		pendingRanges: map[ID]indexRange{},
	}
	for _, applyOption := range options {
		applyOption(l)
	}
	if err := l.recoverState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open raft log %s: %w", directory, err), l.closeFiles())
	}
	return l, nil
}

// Close makes all writes durable and releases the directory. If the Log has
// failed, it writes nothing and returns that failure.
func (l *Log) Close() error {
	if l.directory.isReadOnly {
		return l.closeFiles()
	}
	err := l.getFailure()
	if err == nil {
		err = l.syncTail()
	}
	if err == nil {
		err = l.directory.writeControl(control{l.segments[0].number, l.getLastSegment().number, l.tail.syncedLength})
	}
	l.failure.CompareAndSwap(nil, &errClosed)
	return errors.Join(err, l.closeFiles())
}

func (l *Log) closeFiles() (err error) {
	l.segmentMutex.Lock()
	segments := l.segments
	l.segments = nil
	l.segmentMutex.Unlock()
	for _, s := range segments {
		err = errors.Join(err, s.file.Close())
	}
	return errors.Join(err, l.directory.close())
}

// recordFailure makes err, which is not nil, the result of every later Write
// unless the Log has failed before. It returns err with the directory's path.
func (l *Log) recordFailure(err error) error {
	err = fmt.Errorf("raft log %s: %w", l.directory.path, err)
	l.failure.CompareAndSwap(nil, &err)
	return err
}

func (l *Log) getFailure() error {
	if failure := l.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (l *Log) getLastSegment() *segment { return l.segments[len(l.segments)-1] }
