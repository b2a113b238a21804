package raftlog

import (
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// openWithFullReplay uses no segment index.
func openWithFullReplay(fs vfs.FS) (*Log, error) {
	fullLimits := testLimits
	fullLimits.replayedSegmentCount = math.MaxInt
	return openWithLimits(fs, testDirectory, fullLimits)
}

func TestSegmentIndexesGiveSameExtentsAsReplay(t *testing.T) {
	for seed := range uint64(10) {
		s := newSimulation(t, seed)
		require.True(t, s.openLog())
		for range 400 {
			lastNumber := s.log.getLastSegment().number
			require.True(t, s.writeRandomUpdates(true))
			if s.log.getLastSegment().number == lastNumber && s.random.IntN(4) > 0 {
				continue
			}
			require.NoError(t, s.log.rotateSegment())
			extents, segmentCount, err := s.log.readIndexes()
			require.NoError(t, err)
			require.Equal(t, len(s.log.segments)-1, segmentCount)
			for id, expected := range s.log.index.groups {
				actual := &group{State: expected.State, usage: &segmentUsage{liveBytes: map[uint32]int64{}}}
				extents.attachTo(map[ID]*group{id: actual})
				require.Equal(t, append([]extent{}, expected.extents...), append([]extent{}, actual.extents...), "seed %d", seed)
			}
		}
	}
}

func TestOpenSkipsIndexedSegmentsAndServesNoDamage(t *testing.T) {
	fs, data := vfs.NewCrashableMem(), strings.Repeat("x", 500)
	l := openTestLog(t, fs)
	var lastIndex uint64
	for ; len(l.segments) < 4; lastIndex++ {
		require.NoError(t, l.Write(newAppend(testID, lastIndex+1, data), true))
	}
	path, length := l.directory.getSegmentPath(2), int(l.segments[2].previousLength)
	require.NoError(t, l.Close())
	failedOpenCount, failedReadCount := 0, 0
	for offset := 0; offset < length; offset += 7 {
		damaged := fs.CrashClone(vfs.CrashCloneCfg{})
		flipBit(t, damaged, path, offset)
		l, err := openWithLimits(damaged, testDirectory, testLimits)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupted)
			failedOpenCount++
			continue
		}
		entries, err := l.GetEntries(testID, 1, lastIndex+1, math.MaxUint64)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupted)
			failedReadCount++
			continue
		}
		require.Len(t, entries, int(lastIndex))
		for _, entry := range entries {
			require.Equal(t, data, string(entry.Data))
		}
	}
	require.Positive(t, failedOpenCount)
	require.Greater(t, failedReadCount, 4*failedOpenCount, "Open reads only the header and the checkpoint")
}

func FuzzSegmentIndex(f *testing.F) {
	f.Add(appendUvarints(nil, 1, 1, 2, 5, 3, 100, 20, 0, 4, 120, 30), appendUvarints(nil, 1, 1, 1, 7, 9, 50, 20), uint8(5), uint8(6))
	f.Fuzz(func(t *testing.T, first, second []byte, baseIndex, entryCount uint8) {
		const segmentLength = 1000
		extents := indexedExtents{}
		if extents.addIndex(first, 1, segmentLength) != nil || extents.addIndex(second, 2, segmentLength) != nil {
			return
		}
		g := &group{usage: &segmentUsage{liveBytes: map[uint32]int64{}}}
		g.Base.Index, g.Last.Index = uint64(baseIndex), uint64(baseIndex)+uint64(entryCount)
		extents.attachTo(map[ID]*group{testID: g})
		var endIndex uint64
		for _, e := range g.extents {
			require.GreaterOrEqual(t, e.firstIndex, endIndex)
			require.LessOrEqual(t, uint64(e.offset)+uint64(e.length), uint64(segmentLength))
			endIndex = e.getEndIndex()
		}
		require.LessOrEqual(t, endIndex, g.Last.Index+1)
	})
}

// BenchmarkOpen opens 1 GiB of log, which is in the page cache.
func BenchmarkOpen(b *testing.B) {
	directory, data := b.TempDir(), strings.Repeat("x", 64<<10)
	l, err := Open(vfs.Default, directory)
	require.NoError(b, err)
	for index := range uint64(16 << 10) {
		require.NoError(b, l.Write(newAppend(testID, index+1, data), false))
	}
	require.NoError(b, l.Close())
	for name, replayedCount := range map[string]int{"indexed": l.limits.replayedSegmentCount, "replayed": math.MaxInt} {
		b.Run(name, func(b *testing.B) {
			l.limits.replayedSegmentCount = replayedCount
			for b.Loop() {
				reopened, err := openWithLimits(vfs.Default, directory, l.limits)
				require.NoError(b, err)
				require.NoError(b, reopened.Close())
			}
		})
	}
}
