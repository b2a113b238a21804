package protocol_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
)

// Two rows fill a response, so the leader changes while pages of one shard are requested.
func TestChangeScanContinuesAfterLeaderChange(t *testing.T) {
	t.Parallel()
	checkChangeScanAcrossLeaderChange(t, 5)
}

// The rows exceed the scan's read-ahead, so the new leader serves the last pages.
func TestChangeScanRequestsPagesFromNewLeader(t *testing.T) {
	t.Parallel()
	checkChangeScanAcrossLeaderChange(t, 20)
}

func checkChangeScanAcrossLeaderChange(t *testing.T, rowsPerPrefix int) {
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		f.setCells("before", "t:b", "t:m0", "t:z")
		since := client.Timestamp(f.allocateTimestamp())
		var expected []string
		for _, prefix := range []string{"t:a", "t:m", "t:p"} {
			for index := range rowsPerPrefix {
				expected = append(expected, fmt.Sprintf("%s%c", prefix, '0'+index))
			}
		}
		f.setCells(strings.Repeat("x", 300<<10), expected...)
		snapshot := f.openSnapshot(f.allocateTimestamp())
		f.setCells("after", "t:c", "t:m1")
		var rows []string
		for change, err := range snapshot.ScanChanges(f.ctx, client.Range{Table: "t"}, since) {
			require.NoError(t, err)
			require.Len(t, change.Last.Value, 300<<10)
			if rows = append(rows, "t:"+change.Row); len(rows) == 1 {
				changeLeader()
			}
		}
		require.Equal(t, expected, rows)
	})
}

// The snapshot is still readable, but a collected deletion would be missing.
func TestChangeScanFromBelowSafePointFails(t *testing.T) {
	t.Parallel()
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		since := f.setCells("old", "t:m")
		f.setCells("new", "t:m")
		f.collectGarbage()
		changeLeader()
		_, err := countResults(f.openSnapshot(f.allocateTimestamp()).ScanChanges(f.ctx, client.Range{Table: "t", Start: "m"}, since))
		require.ErrorIs(t, err, client.ErrSnapshotTooOld)
	})
}
