package raftlog

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// As in a catalog, one record is replaced again and again, and an idle one is in the oldest segment.
func TestLogReleasesItsSlackDuringShortage(t *testing.T) {
	fs, isShort, idleID := vfs.NewCrashableMem(), false, ID{Group: 2}
	l, err := openWithLimits(fs, testDirectory, testLimits, WithShortageCheck(func() bool { return isShort }))
	require.NoError(t, err)
	require.NoError(t, l.Write(newAppend(idleID, 1, "idle"), true))
	segmentBytes, data := int(testLimits.segmentBytes), strings.Repeat("b", 100)
	replaceRecord := func(count int) (diskBytes []int) {
		for range count {
			updates := newAppend(testID, 1, data)
			updates[0].Remove = true
			require.NoError(t, l.Write(updates, true))
			diskBytes = append(diskBytes, measureDiskBytes(t, fs))
		}
		return diskBytes
	}
	for range 2 {
		isShort = false
		require.Greater(t, slices.Max(replaceRecord(10*segmentBytes/len(data))), slackSegments*segmentBytes)
		isShort = true
		require.Less(t, slices.Max(replaceRecord(segmentBytes / len(data))[segmentBytes/len(data)/4:]), segmentBytes)
		recovered := openTestLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		require.Equal(t, []string{"idle"}, readData(t, recovered, idleID))
		require.Equal(t, []string{data}, readData(t, recovered, testID))
	}
}

// Failure: the last segment keeps its garbage until it is full, although no further entry may fit on the disk.
func TestLogWithoutEntriesReleasesItsLastSegmentDuringShortage(t *testing.T) {
	fs := vfs.NewMem()
	shortageLimits := limits{segmentBytes: 16 << 20, chunkBytes: 32 << 10}
	l, err := openWithLimits(fs, testDirectory, shortageLimits, WithShortageCheck(func() bool { return true }))
	require.NoError(t, err)
	defer func() { require.NoError(t, l.Close()) }()
	require.NoError(t, l.Write(newAppend(testID, 1, strings.Repeat("a", 3<<19)), true))
	require.NoError(t, l.Write([]Update{{ID: testID, TruncateThrough: 1}}, true))
	require.NoError(t, l.Write(newAppend(testID, 2, "safe point"), true))
	require.Less(t, measureDiskBytes(t, fs), 1<<19)
}
