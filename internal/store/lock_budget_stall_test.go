package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Failure: each stalled transaction stops counting after lockBudgetTimeout, but keeps its locks.
func TestLockBudgetBoundsTheLocksOfStalledTransactions(t *testing.T) {
	const limitBytes = 100
	var budget lockBudget
	isLocking := map[uint64]bool{}
	for startTimestamp := range uint64(10) {
		now := time.Time{}.Add(time.Duration(startTimestamp) * lockBudgetTimeout)
		if budget.admit(startTimestamp, "", limitBytes, limitBytes, now, func() map[uint64]bool { return isLocking }) {
			isLocking[startTimestamp] = true
		}
	}
	require.LessOrEqual(t, len(isLocking)*limitBytes, 4*limitBytes, "bytes of locks")

	delete(isLocking, 0)
	require.True(t, budget.admit(10, "", limitBytes, limitBytes, time.Time{}.Add(time.Hour), func() map[uint64]bool { return isLocking }), "after one has finished")
}

func TestOneStalledTransactionOfAnySizeStopsNoOther(t *testing.T) {
	const limitBytes = 100
	var budget lockBudget
	listLocking := func() map[uint64]bool { return map[uint64]bool{1: true} }
	require.True(t, budget.admit(1, "", 10*limitBytes, limitBytes, time.Time{}, listLocking))
	require.True(t, budget.admit(2, "", limitBytes, limitBytes, time.Time{}.Add(lockBudgetTimeout), listLocking))
}

// Failure: the stalled transactions of another program delay each large run of an observer.
func TestStalledTransactionsOfOthersDelayNoObserver(t *testing.T) {
	const limitBytes = 100
	var budget lockBudget
	isLocking := map[uint64]bool{}
	var nextTimestamp uint64
	// countAdmitted starts 10 transactions that all stall.
	countAdmitted := func(drainedObservers string) (admittedCount int) {
		for range 10 {
			nextTimestamp++
			now := time.Time{}.Add(time.Duration(nextTimestamp) * lockBudgetTimeout)
			if budget.admit(nextTimestamp, drainedObservers, limitBytes, limitBytes, now, func() map[uint64]bool { return isLocking }) {
				isLocking[nextTimestamp], admittedCount = true, admittedCount+1
			}
		}
		return admittedCount
	}
	require.Equal(t, 3, countAdmitted(""))
	require.Equal(t, 1, countAdmitted("view"))
	require.Equal(t, 1, countAdmitted("links"))
	require.Zero(t, countAdmitted(""))
}
