package admission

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
		if budget.admit(startTimestamp, lockOwner{}, limitBytes, limitBytes, now, func() map[uint64]bool { return isLocking }) {
			isLocking[startTimestamp] = true
		}
	}
	require.LessOrEqual(t, len(isLocking)*limitBytes, 4*limitBytes, "bytes of locks")

	delete(isLocking, 0)
	require.True(t, budget.admit(10, lockOwner{}, limitBytes, limitBytes, time.Time{}.Add(time.Hour), func() map[uint64]bool { return isLocking }), "after one has finished")
}

func TestOneStalledTransactionOfAnySizeStopsNoOther(t *testing.T) {
	const limitBytes = 100
	var budget lockBudget
	listLocking := func() map[uint64]bool { return map[uint64]bool{1: true} }
	require.True(t, budget.admit(1, lockOwner{}, 10*limitBytes, limitBytes, time.Time{}, listLocking))
	require.True(t, budget.admit(2, lockOwner{}, limitBytes, limitBytes, time.Time{}.Add(lockBudgetTimeout), listLocking))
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
			if budget.admit(nextTimestamp, lockOwner{drainedObservers: drainedObservers}, limitBytes, limitBytes, now, func() map[uint64]bool { return isLocking }) {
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

// Failure: locks that last as long as the outage of their primary's shard stop all large transactions.
func TestOrphanedLocksDelayOnlyTransactionsOfUnavailableShards(t *testing.T) {
	const limitBytes, unavailableShardID, availableShardID = 100, 1, 2
	var budget lockBudget
	isLocking := map[uint64]bool{}
	admitTransaction := func(startTimestamp, primaryShardID uint64) bool {
		now := time.Time{}.Add(time.Duration(startTimestamp) * lockBudgetTimeout)
		isAdmitted := budget.admit(startTimestamp, lockOwner{primaryShardID: primaryShardID}, limitBytes, limitBytes, now, func() map[uint64]bool { return isLocking })
		isLocking[startTimestamp] = isAdmitted
		return isAdmitted
	}
	for startTimestamp := range uint64(3) {
		require.True(t, admitTransaction(startTimestamp, unavailableShardID))
		budget.recordPrimaryCheck(startTimestamp, unavailableShardID)
	}
	require.False(t, admitTransaction(3, unavailableShardID))
	require.True(t, admitTransaction(4, availableShardID))

	for startTimestamp := range uint64(3) {
		budget.recordPrimaryCheck(startTimestamp, 0)
	}
	require.False(t, admitTransaction(5, availableShardID), "the primaries have answered that they are undecided")
}
