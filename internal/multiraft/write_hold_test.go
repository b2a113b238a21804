package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteHoldAwaitsOnlyMissingEntriesUntilItsTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		hold := newWriteHold()
		hold.recordSentEntries(1)
		require.False(t, hold.isHolding(), "entries that are not paced")

		hold.isStarting = true
		hold.recordReceivedEntries(1)
		hold.recordSentEntries(1)
		hold.recordSentEntries(2)
		require.True(t, hold.isHolding())
		hold.recordReceivedEntries(2)
		require.False(t, hold.isHolding())

		time.Sleep(time.Second)
		startTime := time.Now()
		hold.recordSentEntries(1)
		time.Sleep(maxWriteHold / 2)
		hold.recordSentEntries(2)
		require.Equal(t, maxWriteHold, (<-hold.timer.C).Sub(startTime))
	})
}
