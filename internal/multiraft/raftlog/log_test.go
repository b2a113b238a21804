package raftlog

import (
	"math"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

var testID = ID{Group: 1, Replica: 1}

func openTestLog(t *testing.T, fs vfs.FS) *Log {
	l, err := openWithLimits(fs, testDirectory, testLimits)
	require.NoError(t, err)
	return l
}

// newAppend returns a write of one entry.
func newAppend(id ID, index uint64, data string) []Update {
	return []Update{{ID: id, Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: &index, Data: []byte(data)}}}}
}

// readData returns the data of all stored entries of id.
func readData(t *testing.T, l *Log, id ID) (data []string) {
	state, exists := l.GetState(id)
	require.True(t, exists)
	entries, err := l.GetEntries(id, state.Base.Index+1, state.Last.Index+1, math.MaxUint64)
	require.NoError(t, err)
	for _, entry := range entries {
		data = append(data, string(entry.Data))
	}
	return data
}

func TestLargeEntrySurvivesReopenOnDisk(t *testing.T) {
	directory := t.TempDir() + "/node/log"
	l, err := Open(vfs.Default, directory)
	require.NoError(t, err)
	_, err = Open(vfs.Default, directory)
	require.ErrorContains(t, err, "lock the directory")

	large := strings.Repeat("0123456789", 4<<20)
	require.NoError(t, l.Write(newAppend(testID, 1, large), true))
	require.NoError(t, l.Write(newAppend(testID, 2, "small"), false))
	require.NoError(t, l.Close())
	require.ErrorIs(t, l.Write(nil, true), errClosed)

	l, err = Open(vfs.Default, directory)
	require.NoError(t, err)
	data := readData(t, l, testID)
	require.True(t, len(data) == 2 && data[0] == large && data[1] == "small")
	require.NoError(t, l.Close())
}

func TestInvalidUpdateWritesNothing(t *testing.T) {
	skipping := newAppend(testID, 12, "")
	skipping[0].Entries = append(skipping[0].Entries, newAppend(testID, 14, "")[0].Entries...)
	for name, invalid := range map[string][]Update{
		"gap":             newAppend(testID, 13, ""),
		"at base":         newAppend(testID, 10, ""),
		"not consecutive": skipping,
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			l := openTestLog(t, fs)
			require.NoError(t, l.Write([]Update{{ID: testID, Reset: &Position{Term: 1, Index: 10}}}, true))
			require.ErrorContains(t, l.Write(append(newAppend(testID, 11, "valid"), invalid...), true), "index")
			require.Error(t, l.Close())
			require.Empty(t, readData(t, openTestLog(t, fs), testID))
		})
	}
}

func TestCacheHoldsOnlyRecentEntries(t *testing.T) {
	l := openTestLog(t, vfs.NewMem())
	var written []*raftpb.Entry
	for index := uint64(1); index <= 100; index++ {
		updates := newAppend(testID, index, "data")
		written = append(written, updates[0].Entries...)
		require.NoError(t, l.Write(updates, false))
	}
	entries, err := l.GetEntries(testID, 1, 101, math.MaxUint64)
	require.NoError(t, err)
	cachedCount := testLimits.cacheBytes / (entryOverheadBytes + len("data"))
	for i, entry := range entries {
		require.Equal(t, i >= len(written)-cachedCount, entry == written[i], "entry %d", i)
	}
}

func TestIdleGroupsDoNotPinSegments(t *testing.T) {
	// The first size is relocated for being small, the second for the garbage behind it.
	for _, idleBytes := range []int{10, 6000} {
		fs := vfs.NewMem()
		l := openTestLog(t, fs)
		idleData, busyData := strings.Repeat("i", idleBytes), strings.Repeat("b", 500)
		const idleCount, retainedCount = 5, 100
		liveBytes := idleCount*idleBytes + retainedCount*len(busyData)
		for index := uint64(1); index <= 5000; index++ {
			updates := newAppend(testID, index, busyData)
			updates[0].TruncateThrough = index - min(index, retainedCount)
			if index%50 == 0 && index <= 50*idleCount {
				updates = append(updates, newAppend(ID{Group: index}, 1, idleData)...)
			}
			require.NoError(t, l.Write(updates, false))
			require.Less(t, measureDiskBytes(t, fs), 4*liveBytes+8*int(testLimits.segmentBytes))
		}
		require.NoError(t, l.Write([]Update{{ID: testID, Remove: true}}, false))
		for range idleCount {
			require.NoError(t, l.Write([]Update{{ID: testID}}, false))
		}
		require.Less(t, measureDiskBytes(t, fs), 4*idleCount*idleBytes+9*int(testLimits.segmentBytes))
		require.NoError(t, l.Close())
		l = openTestLog(t, fs)
		for group := uint64(50); group <= 50*idleCount; group += 50 {
			require.Equal(t, []string{idleData}, readData(t, l, ID{Group: group}))
		}
	}
}

func measureDiskBytes(t *testing.T, fs vfs.FS) (sizeBytes int) {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		info, err := fs.Stat(fs.PathJoin(testDirectory, name))
		require.NoError(t, err)
		sizeBytes += int(info.Size())
	}
	return sizeBytes
}

// The injector calls every read method from within each file operation of
// Write, which would deadlock if Write held a lock during I/O.
func TestReadsDoNotWaitForWriteIO(t *testing.T) {
	var reader *Log
	syncCount := 0
	l := openTestLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync {
			syncCount++
		}
		if reader != nil && op.Kind != errorfs.OpFileReadAt {
			require.Equal(t, []string{"idle"}, readData(t, reader, ID{}))
			require.NotEmpty(t, reader.ListIDs())
			_, err := reader.GetTerm(ID{}, 1)
			require.NoError(t, err)
		}
		return nil
	})))
	syncCount = 0
	require.NoError(t, l.Write(newAppend(ID{}, 1, "idle"), true))
	require.Equal(t, 1, syncCount)
	reader = l
	for index := uint64(1); index <= 200; index++ {
		updates := newAppend(testID, index, strings.Repeat("x", 1000))
		updates[0].TruncateThrough = index
		require.NoError(t, l.Write(updates, true))
	}
	require.Greater(t, l.segments[0].number, uint32(1))
}

func TestReadsRaceWithRecycling(t *testing.T) {
	l := openTestLog(t, vfs.NewMem())
	formatData := func(index uint64) string { return strings.Repeat(string(rune('a'+index%26)), 300) }
	require.NoError(t, l.Write(newAppend(testID, 1, formatData(1)), false))
	var finished atomic.Bool
	writeError := make(chan error, 1)
	go func() {
		var err error
		for index := uint64(2); index <= 20000 && err == nil; index++ {
			updates := newAppend(testID, index, formatData(index))
			updates[0].TruncateThrough = index - min(index, 50)
			err = l.Write(updates, false)
		}
		finished.Store(true)
		writeError <- err
	}()
	for last := false; !last; {
		last = finished.Load()
		state, _ := l.GetState(testID)
		entries, err := l.GetEntries(testID, state.Base.Index+1, state.Last.Index+1, math.MaxUint64)
		if err != nil && !last {
			require.Same(t, raft.ErrCompacted, err)
			continue
		}
		require.Len(t, entries, int(state.Last.Index-state.Base.Index))
		for i, entry := range entries {
			require.Equal(t, formatData(state.Base.Index+1+uint64(i)), string(entry.Data))
		}
	}
	require.NoError(t, <-writeError)
}

func TestSegmentCannotBeReleasedDuringRead(t *testing.T) {
	fs := vfs.NewMem()
	l := openTestLog(t, fs)
	require.NoError(t, l.Write(newAppend(testID, 1, "data"), true))
	require.NoError(t, l.Close())

	var reader *Log
	readCount := 0
	l = openTestLog(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if reader != nil && op.Kind == errorfs.OpFileReadAt {
			readCount++
			require.False(t, reader.segmentMutex.TryLock())
		}
		return nil
	})))
	reader = l
	require.Equal(t, []string{"data"}, readData(t, l, testID))
	require.Equal(t, 1, readCount)
}
