package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/knownbug"
)

// Failure: each stalled transaction stops counting after lockBudgetTimeout, but keeps its locks.
func TestLockBudgetBoundsTheLocksOfStalledTransactions(t *testing.T) {
	const limitBytes = 100
	var budget lockBudget
	isLocking := map[uint64]bool{}
	for startTimestamp := range uint64(10) {
		now := time.Time{}.Add(time.Duration(startTimestamp) * lockBudgetTimeout)
		if budget.admit(startTimestamp, limitBytes, limitBytes, now, func() map[uint64]bool { return isLocking }) {
			isLocking[startTimestamp] = true
		}
	}
	knownbug.ExpectFailure(t, "memory-budget-omits-old-locks", func(t require.TestingT) {
		require.LessOrEqual(t, len(isLocking)*limitBytes, 4*limitBytes, "bytes of locks")
	})
}
