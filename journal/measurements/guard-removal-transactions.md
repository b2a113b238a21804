# Removing guards of transactions and observers

## Question

A passing test shows little until it has been seen to fail. Does each guard of the
transaction, garbage collection and observer protocols have a test that notices its removal?

## Method

A copy of commit 207d765 was built 57 times, each time with one guard removed or inverted
(`go test -overlay`). Each build ran the tests of `test/protocol`, `client` and `observer`,
and those of `internal/storage/mvcc` for a guard in that package. The unchanged copy passed.

53 removals were caught. The four marked * survived; each got a test, which was then seen to
fail without its guard.

| Survivor | Why no test noticed |
|---|---|
| Only a decision releases the primary | The leader proposes nothing for a range that holds only the primary. The range must hold a secondary too. |
| A merge takes the higher fence and safe point | Every test advanced all shards together, so both sides were equal. |
| A rollup below the safe point is not applied | No request can delay a rollup between its read and its apply. The test is in `internal/store`. |
| A skipped row is cleared only up to its ack | It needs a lost result, and then a change between the next claim and its run. |

## Results

Each row names the test written for the guard, and counts the other tests that failed too.
One guard, the order of deletions in a collection, went away with Pebble. The guards of the
present engine are in [guard-removal-engine.md](guard-removal-engine.md).

### Decisions

| Guard | File | Caught by | Others |
|---|---|---|---|
| A rollback record refuses a prewrite | `store/prewrite.go` | `TestRollbackWithoutLockRefusesLatePrewrite` | 3 |
| A rollback is recorded even without a lock | `store/decide.go` | `TestRollbackWithoutLockRefusesLatePrewrite` | 3 |
| A repeated prewrite looks for its own commit first | `store/prewrite.go` | `TestRepeatedRequestsFindTheirOwnOutcome` | 1 |
| A repeated prewrite skips rows that it holds | `store/prewrite.go` | `TestRepeatedRequestsFindTheirOwnOutcome` | 0 |
| A resolver acts only on a final outcome | `store/decide.go` | `TestResolverActsOnlyOnFinalOutcome` | 4 |
| A missing primary is rolled back only after the TTL | `store/decide.go` | `TestResolverRecordsRollbackBeforeRemovingSecondary` | 0 |
| KEEP_ALIVE renews the primary lock | `store/decide.go` | `TestResolverActsOnlyOnFinalOutcome` | 0 |
| A decision is refused at a secondary row | `store/decide.go` | `TestOnlyThePrimaryRowDecides` | 0 |
| Only a decision releases the primary * | `mvcc/writer.go` | `TestResolveLeavesPrimaryLocked` | 0 |
| A collected outcome is unknown, not rolled back | `store/decide.go` | `TestSettleStaysUndeterminedAfterOutcomeIsCollected` | 3 |
| An unanswered commit is undetermined, not a conflict | `client/commit.go` | `TestUndeterminedCommitIsSettledOnce` | 2 |
| The commit timestamp is allocated after every lock | `client/commit.go` | `TestCommitTimestampIsAllocatedAfterEveryLock` | 2 |
| A partial release rewrites the lock record | `mvcc/writer.go` | `TestPackedLockIsReleasedRowByRow` | 2 |
| A split partitions lock records | `mvcc/writer.go` | `TestPackedLockIsReleasedRowByRow` | 1 |
| Keys escape the byte 1 | `mvcc/key.go` | `TestLocksOnUnusualKeysAreRecovered` | 6 |

### Conflicts

| Guard | File | Caught by | Others |
|---|---|---|---|
| A prewrite checks recent commits | `store/prewrite.go` | `TestSecondOverlappingWriterOfCellLoses` | 6 |
| A new leader raises the low-water mark | `store/leader.go` | `TestConflictIsDetectedAfterLeaderChange` | 6 |
| A merge takes the higher mark | `store/merge.go` | `TestConflictIsDetectedAfterLeaderChange` | 2 |
| Eviction raises the mark | `store/history.go` | `TestConflictIsDetectedAfterEviction` | 1 |
| The mark covers rollbacks | `store/apply.go` | `TestRollbackWithoutLockRefusesLatePrewrite` | 1 |
| A rollback does not count as a write | `store/lockindex.go` | `TestRollbackRecordFencesOnlyItsOwnTransaction` | 1 |
| A younger writer does not wait | `store/prewrite.go` | `TestOlderWriterWaitsAndYoungerWriterAborts` | 2 |

### Reads and counters

| Guard | File | Caught by | Others |
|---|---|---|---|
| Locks are checked before the iterator opens | `store/read.go` | `TestReaderSeesCommitThatIsAppliedWhileItWaits` | 6 |
| A reader waits for the remainder of a partly released lock | `store/read.go` | `TestReaderSeesCommitThatIsAppliedWhileItWaits` | 0 |
| A view restarts instead of waiting | `store/read.go` | `TestViewRestartsBelowLockInAnotherShard` | 0 |
| Parallel reads of a view share one timestamp | `client/snapshot.go` | `TestViewRestartsBelowLockInAnotherShard` | 0 |
| Locks hold back the stable timestamp | `store/stable.go` | `TestLockedDeltaHoldsBackStableTimestampAndRollups` | 9 |
| A lock's bound includes the published stable timestamp | `store/prewrite.go` | `TestLateLockIsBoundedByPublishedStableTimestamp` | 1 |
| A commit must be above its lock's bound | `store/decide.go` | `TestLateLockIsBoundedByPublishedStableTimestamp` | 0 |
| A rollup stops at the stable timestamp | `store/rollup.go` | `TestLockedDeltaHoldsBackStableTimestampAndRollups` | 0 |
| A waiting request does not block its stream | `store/server.go` | `TestBlockedRequestsDelayNoOtherCommit` | 10 |

### Garbage collection

| Guard | File | Caught by | Others |
|---|---|---|---|
| The fence refuses old prewrites | `store/prewrite.go` | `TestFenceRefusesPrewriteWhoseRollbackIsCollected` | 3 |
| A round waits for locks below the fence | `store/maintenance.go` | `TestLockedSecondaryHoldsBackGarbageCollection` | 1 |
| It also waits for their remainders | `store/maintenance.go` | `TestLockedSecondaryHoldsBackGarbageCollection` | 0 |
| The safe point is the fence of the previous round | `coordinator/collector.go` | `TestLockedSecondaryHoldsBackGarbageCollection` | 0 |
| Pins hold back the fence | `coordinator/collector.go` | `TestPinHoldsSnapshotUntilItEnds` | 0 |
| A read below the safe point fails | `store/leader.go` | `TestReadBelowSafePointFails` | 1 |
| A merge takes the higher fence and safe point * | `store/merge.go` | `TestMergeKeepsHigherFenceAndSafePoint` | 0 |
| A rollup above the safe point covers nothing | `mvcc/garbage.go` | `TestSumAtSafePointSurvivesNewerRollup` | 1 |
| A rollup below the safe point is not applied * | `store/apply.go` | `TestRollupBelowSafePointIsNotApplied` | 0 |

### Observers

| Guard | File | Caught by | Others |
|---|---|---|---|
| Leaders sweep locks | `store/maintenance.go` | `TestStrandedLockIsSweptAndNotifies` | 12 |
| A roll-forward notifies | `mvcc/writer.go` | `TestStrandedLockIsSweptAndNotifies` | 2 |
| A result clears no newer notification | `store/notification.go` | `TestClearingKeepsNewerNotification` | 2 |
| A skipped row is cleared only up to its ack * | `observer/batch.go` | `TestSkippedRunKeepsChangeAfterItsClaim` | 0 |
| Cleared notifications are deleted from the engine | `store/notification.go` | `TestClearedNotificationsAreDeleted` | 2 |
| A new leader loads notifications | `store/leader.go` | `TestNotifiedRowsAreOfferedAfterLeaderChange` | 2 |
| Claims expire | `store/claim.go` | `TestAbandonedClaimExpires` | 2 |
| A strong run writes an ack | `observer/batch.go` | `TestConcurrentRunsOfOneChangeCommitOnce` | 2 |
| A run skips an acknowledged change | `observer/batch.go` | `TestChangeIsSkippedAfterLostResult` | 1 |
| The watermark is below a row's oldest change | `store/notification.go` | `TestClearingKeepsNewerNotification` | 0 |
| `Wait` waits until its snapshot is stable | `observer/watermark.go` | `TestWaitCoversLockedSecondariesOfTheRun` | 5 |
| A failing batch is bisected | `observer/batch.go` | `TestFailingRowIsIsolatedByBisection` | 3 |
| A new version lifts a quarantine | `store/notification.go` | `TestQuarantinedRowIsShownByWaitAndCuredByNewVersion` | 0 |
| An outage does not count toward quarantine | `store/notification.go` | `TestUnavailableShardDelaysOnlyRowsThatTouchIt` | 0 |
| Backpressure ignores blocked rows | `store/notification.go` | `TestBackpressureCountsBacklogAndIgnoresBlockedRows` | 1 |
| Blocked rows have a limit | `store/notification.go` | `TestBlockedRowsAreBounded` | 0 |

Not covered: the order of two steps inside one request, where no message separates them. These
are the safe point check after the iterator opens, and the timestamp allocation before the
leadership confirmation of a stable round. The tests show that the safe point is checked and that
locks bound the stable timestamp, not that the steps run in that order.

## Defects that the tests found

None lost or duplicated a write. Each test failed before its fix.

| Defect | Fix | Test |
|---|---|---|
| A read with a key outside its range made Pebble report an error, which stopped the store. | 6285d57 | `TestStoreRefusesMalformedRequests` |
| After a merge, a client with a stale shard map counted the backlog once for each former shard. | c3eb171 | `TestClearingKeepsNewerNotification` |
| `Wait` reported a quarantine although the curing version was committed and only still locked. | 7a9ec35 | `TestQuarantinedRowIsShownByWaitAndCuredByNewVersion` |
| A worker that started while one shard of its table was unavailable processed no shard. | 5b5c5f1 | `TestWorkerStartsWhileObservedShardIsUnavailable` |
| With one observer name on two tables, a worker panicked on the other table's rows. | 654e56f | `TestWorkerIgnoresRowsOfAnotherTable` |

## Wrong guesses in the tests

- A raised safe point does not start a collection. A shard waits until the safe point passes the
  writes that it had when it planned one, so a test of a low safe point must let it plan first.
- A round that meets a lock stays at its fence. A test that waited for a fence above a later
  timestamp hung once on a busy machine; it now waits for one above an earlier timestamp.
- The storage test first rewrote 3 MB. That took about its whole 60 s timeout under the race
  detector on two busy cores, and once exceeded it. It now rewrites 360 KB, 45 times the live data.
