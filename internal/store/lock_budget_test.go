package store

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
