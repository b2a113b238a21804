package raftlog

import (
	"bytes"
	"io"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return data
}

func flipBit(t *testing.T, fs vfs.FS, path string, offset int) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{readFile(t, fs, path)[offset] ^ 1<<(offset%8)}, int64(offset))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// cloneAfterKill returns the files that a killed process leaves.
func (s *simulation) cloneAfterKill() *vfs.MemFS {
	return s.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: s.random})
}

// newSegmentedSimulation returns an open log of at least three segments, all synced.
func newSegmentedSimulation(t *testing.T) *simulation {
	s := newSimulation(t, 1)
	require.True(t, s.openLog())
	for len(s.log.segments) < 3 || s.log.tail.length < 2000 {
		require.True(t, s.writeRandomUpdates(true))
	}
	return s
}

func TestBitFlipInSyncedDataFailsOpen(t *testing.T) {
	s := newSegmentedSimulation(t)
	lengths := map[string]int{s.log.directory.joinPath(controlName): controlBytes}
	for i, segment := range s.log.segments {
		length := s.log.tail.syncedLength
		if i+1 < len(s.log.segments) {
			length = s.log.segments[i+1].previousLength
		}
		lengths[s.log.directory.getSegmentPath(segment.number)] = int(length)
	}
	for path, length := range lengths {
		// The stride is below the size of every header.
		for offset := length - 1; offset >= 0; offset -= 11 {
			fs := s.cloneAfterKill()
			flipBit(t, fs, path, offset)
			_, err := openWithFullReplay(fs)
			require.ErrorIs(t, err, ErrCorrupted, "%s at offset %d", path, offset)
		}
	}
}

func TestMissingOrEmptiedFileFailsOpen(t *testing.T) {
	s := newSegmentedSimulation(t)
	paths := []string{s.log.directory.joinPath(controlName)}
	for _, segment := range s.log.segments {
		paths = append(paths, s.log.directory.getSegmentPath(segment.number))
	}
	for _, path := range paths {
		fs := s.cloneAfterKill()
		require.NoError(t, fs.Remove(path))
		_, err := openWithLimits(fs, testDirectory, testLimits)
		require.ErrorIs(t, err, ErrCorrupted, "missing %s", path)

		truncateFile(t, fs, path, nil)
		_, err = openWithLimits(fs, testDirectory, testLimits)
		require.ErrorIs(t, err, ErrCorrupted, "empty %s", path)
	}
}

func truncateFile(t *testing.T, fs vfs.FS, path string, prefix []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(prefix))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestTruncationAfterCloseFailsOpen(t *testing.T) {
	s := newSegmentedSimulation(t)
	path, length := s.log.directory.getSegmentPath(s.log.getLastSegment().number), s.log.tail.syncedLength
	require.NoError(t, s.log.Close())
	truncateFile(t, s.fs, path, readFile(t, s.fs, path)[:length-1])
	_, err := openWithLimits(s.fs, testDirectory, testLimits)
	require.ErrorIs(t, err, ErrCorrupted)
}

func TestTornRecordDropsItAndLaterRecords(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := openTestLog(t, fs)
	require.NoError(t, l.Write(newAppend(testID, 1, "synced"), true))
	require.NoError(t, l.Write(newAppend(testID, 2, "torn"), false))
	require.NoError(t, l.Write(newAppend(testID, 3, "intact"), false))
	require.NoError(t, l.closeFiles())
	path := l.directory.getSegmentPath(1)
	flipBit(t, fs, path, bytes.Index(readFile(t, fs, path), []byte("torn")))

	l = openTestLog(t, fs)
	require.Equal(t, []string{"synced"}, readData(t, l, testID))
	// A record of the same length must not make the intact one reachable.
	require.NoError(t, l.Write(newAppend(testID, 2, "next"), true))
	l = openTestLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, []string{"synced", "next"}, readData(t, l, testID))
}

func TestCorruptionAfterOpenIsNotServed(t *testing.T) {
	fs := vfs.NewMem()
	l := openTestLog(t, fs)
	require.NoError(t, l.Write(newAppend(testID, 1, "payload"), true))
	require.NoError(t, l.Close())
	l = openTestLog(t, fs)
	path := l.directory.getSegmentPath(1)
	flipBit(t, fs, path, bytes.Index(readFile(t, fs, path), []byte("payload")))

	_, err := l.GetEntries(testID, 1, 2, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupted)
	require.ErrorIs(t, l.Write(newAppend(testID, 2, "next"), true), ErrCorrupted)
}

func TestWriteWithFailedSyncIsNotServed(t *testing.T) {
	toggle := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	})}
	l := openTestLog(t, errorfs.Wrap(vfs.NewMem(), toggle))
	require.NoError(t, l.Write(newAppend(testID, 1, "synced"), true))
	toggle.On()
	require.ErrorIs(t, l.Write(newAppend(testID, 2, "failed"), true), syscall.EIO)
	toggle.Off()
	require.ErrorIs(t, l.Write(nil, true), syscall.EIO)
	require.Equal(t, []string{"synced"}, readData(t, l, testID))
	require.ErrorIs(t, l.Close(), syscall.EIO)
}

// After a failed fsync, a restarted process can read pages that Linux will
// never write back, so an fsync alone would not make the record durable.
func TestOpenRewritesRecordWithFailedSync(t *testing.T) {
	var failSync bool
	var writeOffsets []int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, formatSegmentName(1)) {
			writeOffsets = append(writeOffsets, op.Offset)
		}
		if op.Kind == errorfs.OpFileSyncData && failSync {
			return syscall.EIO
		}
		return nil
	}))
	l := openTestLog(t, fs)
	require.NoError(t, l.Write(newAppend(testID, 1, "synced"), true))
	syncedLength := int64(l.tail.syncedLength)
	failSync = true
	require.ErrorIs(t, l.Write(newAppend(testID, 2, "failed"), true), syscall.EIO)
	require.ErrorIs(t, l.Close(), syscall.EIO)

	failSync, writeOffsets = false, nil
	require.Equal(t, []string{"synced", "failed"}, readData(t, openTestLog(t, fs), testID))
	require.Equal(t, []int64{syncedLength}, writeOffsets)
}
