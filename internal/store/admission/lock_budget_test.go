package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLockBudgetDelaysOnlyYoungerTransactionsWithoutLocks(t *testing.T) {
	const limitBytes = 100
	var budget lockBudget
	for _, step := range []struct {
		description    string
		startTimestamp uint64
		elapsed        time.Duration
		isLocking      map[uint64]bool
		expected       bool
	}{
		{"the first transaction", 20, 0, nil, true},
		{"a younger one, before the first has its lock", 30, 0, nil, false},
		{"a younger one", 30, time.Second, map[uint64]bool{20: true}, false},
		{"an older one", 10, time.Second, map[uint64]bool{20: true}, true},
		{"more rows of the first", 20, time.Second, map[uint64]bool{10: true, 20: true}, true},
		{"a younger one, after both have finished", 30, 2 * time.Second, nil, true},
		{"a younger one, while the holder is stalled", 40, 2*time.Second + lockBudgetTimeout, map[uint64]bool{30: true}, true},
	} {
		isAdmitted := budget.admit(step.startTimestamp, lockOwner{}, limitBytes, limitBytes, time.Time{}.Add(step.elapsed), func() map[uint64]bool { return step.isLocking })
		require.Equal(t, step.expected, isAdmitted, step.description)
	}
}

// Failure: a prewrite that waits for a lock counts once more each time that it is sent again.
func TestLockBudgetCountsResentPrewriteOnce(t *testing.T) {
	const limitBytes, requestBytes = 100, 40
	var budget lockBudget
	admitPrewrite := func(startTimestamp uint64, start, end string) bool {
		return budget.admit(startTimestamp, lockOwner{requestedRows: rowRange{start, end}}, requestBytes, limitBytes, time.Time{}, func() map[uint64]bool { return nil })
	}
	for _, rows := range []rowRange{{"a", "m"}, {"a", "m"}, {"a", "m"}, {"a", "c"}, {"d", "m"}} {
		require.True(t, admitPrewrite(1, rows.start, rows.end))
	}
	require.True(t, admitPrewrite(2, "a", "m"), "the first transaction has requested %d bytes", requestBytes)
	require.True(t, admitPrewrite(1, "m", "z"))
	require.False(t, admitPrewrite(3, "a", "m"), "other rows and other transactions count")
}
