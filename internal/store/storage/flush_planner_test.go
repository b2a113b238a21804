package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFlushPausesOnlyWhileAheadOfTimeAndMemory(t *testing.T) {
	start := time.Unix(1000, 0)
	pace := newFlushPace(start, start.Add(40*time.Second), 600, 1000)
	require.True(t, pace.isAhead(0.5, start.Add(9*time.Second), 740))
	require.False(t, pace.isAhead(0.5, start.Add(11*time.Second), 600))
	require.False(t, pace.isAhead(0.5, start, 760))
	// The end of another flush frees memory, but no time.
	require.True(t, pace.isAhead(0.5, start.Add(9*time.Second), 100))
	require.False(t, pace.isAhead(1, start.Add(20*time.Second), 100))
}

func TestFlushWithoutSpareTimeOrMemoryNeverPauses(t *testing.T) {
	start := time.Unix(1000, 0)
	require.False(t, newFlushPace(start, time.Time{}, 600, 1000).isAhead(1, start, 600))
	require.False(t, newFlushPace(start, start.Add(time.Minute), 1200, 1000).isAhead(1, start, 100))
}
