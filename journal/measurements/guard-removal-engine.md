# Guard removal: the storage engine

## Method

Each guard of `internal/storage/lsm`, the collector and the store's checkpoints was removed by itself
(`go test -overlay`), and the unit tests of `internal/{lsm,mvcc,store}` were run. The machine
was busy. Cluster tests cannot stop a compaction halfway, so `internal/store` first got a
fixture with no peers and no background jobs, in which a test applies the entries itself.

Guards marked * survived even those first tests. Each then got a test that was seen to fail
without it. "Timeout" means that the test failed by waiting.

## Results

### Durability

| Guard | Caught by |
|---|---|
| A run file, its directory and the catalog are synced (three removals) | `TestSplitAndMergeAreDurableWhenApplied`, `TestLogIsReleasedOnlyUpToStoredCheckpoint` |
| The log is truncated only up to the stored checkpoint, and asks for the next | `TestLogIsReleasedOnlyUpToStoredCheckpoint` |
| A delayed checkpoint does not replace a later one | `TestDelayedCheckpointDoesNotReplaceLaterOne` (panic) |
| No checkpoint is stored after its replica stops | `TestCheckpointIsNotStoredAfterReplicaStops` |
| A partly applied batch is neither stored nor sent | `TestPartlyAppliedBatchIsNeitherStoredNorSent` |
| A checkpoint has the locks and notifications of its range | `TestLockRecordsFollowPartialReleasesAndSplit` |
| A log is removed after the catalog drops its replica * | `TestLogIsRemovedAfterTheCatalogDropsItsReplica` |

`TestDestroyedReplicaDoesNotReturnWithoutItsLog` caught the last one under Pebble, where a
destruction stayed in the memtable for long. The window is now one fsync, and it misses that.

### Files

| Guard | Caught by |
|---|---|
| A view retains its files | `TestViewKeepsFilesThatCompactionReplaced` |
| A failed commit keeps the new file, in the tree | `TestFailedCommitKeepsTheFileAndTheMemtable` |
| The same, in the catalog * | `TestFailedCatalogWriteKeepsTheNewRun` (timeout) |
| A run released after shutdown stays on disk * | `TestRunReleasedAfterCloseStaysOnDisk` (panic) |
| The catalog releases what it replaces | `TestCollectionKeepsRunThatWasFlushedMeanwhile` (timeout) |
| Unnamed files are deleted at start | `TestRunOfInterruptedCheckpointIsDeletedAtStart` (timeout) |
| File numbers continue after a restart | `TestFinishedRunSurvivesPowerLossAndUnusedFileIsRemoved` |
| An interrupted snapshot deletes its file | `TestInterruptedSnapshotLeavesNoFile` (timeout) |
| A small part of a split file is rewritten * | `TestSmallPartOfSplitFileIsRewrittenAndStaysUncollected` |

### Compactions

| Guard | Caught by |
|---|---|
| A split or a stop discards a running compaction (three removals) | `TestCollectionIsDiscardedAfterSplit`, `TestCollectionIsDiscardedAfterDestruction` |
| A run that was flushed meanwhile is kept | `TestCollectionKeepsRunThatWasFlushedMeanwhile` (timeout) |
| A collection uses the stored safe point | `TestCollectionUsesStoredSafePoint` |
| It reads no memtable | `TestCollectionLeavesMemtableOut` |
| It starts with a checkpoint | `TestStorageJobsMergeRunsAndCollectOnTheirOwn` (timeout) |
| It keeps the outcome at the safe point and rollups above it, and stops a sum at a rollup | `TestCollectionKeepsEveryAnswerAndNoGarbage` |
| It keeps a referenced version, and the tombstone above that | `TestCollectionKeepsReferencedVersionsOnly` |
| A key in several runs is read once; a deletion counts twice | `TestMergesBoundRunsAndRewrites` |
| Apply waits for memory | `TestApplyWaitsUntilMemtablesAreFlushed` |
| Many runs make the store report lag * | `TestStoreReportsLagWhileManyRunsWaitForMerge` |

### Splits, merges, snapshots and reads

| Guard | Caught by |
|---|---|
| A split narrows the left tree; a merge checkpoints the right one | `TestSplitAndMergeAreDurableWhenApplied` |
| A run's bounds limit its cursor | `TestTreeMatchesSet` |
| A split drops the right side's locks from memory *; a merge takes them over | `TestSplitLeavesEachLockAndNotificationInOneShard` |
| The freeze is flushed | `TestMergeAbortsWhileFreezeIsNotDurable`, in `test/replication` |
| A snapshot has locks and notifications, and no garbage | `TestInstalledSnapshotIsDurableAndReplacesTheFiles` |
| A stopped replica opens no snapshot * | `TestStoppedReplicaOpensNoSnapshot` |
| A snapshot that the log has passed is not installed * | `TestSnapshotThatTheLogHasPassedIsNotInstalled` |
| A leader of an earlier range reads nothing * | `TestLeaderOfEarlierRangeReadsNothingAfterSplit` |
| An outcome below the safe point is unknown on every replica * | `TestOutcomeBelowSafePointIsUnknownBeforeItIsCollected` |
| Only a stable scan records a gap, in the reader | `TestScanSkipsGapThatStableScanFound` |
| The same, in the store * | `TestScanAboveStableTimestampRecordsNoGap`, in `test/protocol` |
| A gap serves only later timestamps | `TestGapsChangeNoScan` |
| A gap serves only its own column * | `TestGapOfOneColumnHidesNoOtherColumn` |
| A failed read is reported, and records no gap * | `TestFailedReadIsReportedAndRecordsNoGap` |

### Survivors

Each looks redundant. These are arguments, not proofs.

| Guard | Why no test can notice |
|---|---|
| `FileWriter.Finish` syncs before it closes | Pebble's `SyncingFile.Close` syncs too. Removing both is caught. |
| The engine's directories are synced at start | Creating the catalog syncs all its ancestors. |
| Orphan logs are removed only after replay | A split is now in the catalog before the right shard has a log. |
| A seek that a Bloom filter rejects tries the next section | A group that begins there has that section's separator as a prefix, so the seek starts there. |

## Random power losses

`TestPowerLossAtRandomEngineOperations` cuts the power six times a seed, before a random write
to the runs or the catalog. Stores have 384 KiB of memory and split at 1 MiB. Four seeds ran
3,541 checkpoints, 159 merges of runs, 336 collections and 37 replica merges, but only one
snapshot. 32 seeds passed.

Of eight removals it caught seven, four of them by timeout. It missed a compaction that is
installed after a split: the window is too short to hit by chance.

## Defects

| Defect | Fix | Test |
|---|---|---|
| A broken snapshot stream stopped its sender, as a disk error | Only the iterator's errors count as the disk's | `TestBrokenSnapshotStreamLeavesSenderRunning` |
| Deleting a few large values among many small ones never caused a collection | Any new key is collected a day after the safe point passes it | `TestFewDeletionsOfLargeValuesAreCollectedAfterDelay` |
| A split could round a shard's unexamined keys down to none | Round up | `TestSmallPartOfSplitFileIsRewrittenAndStaysUncollected` |
| A prewrite could write one cell twice, giving one key two values. The client never does. | `Batch.Validate` refuses it | `TestValidateNamesTheDefect` |

For the second, the alternative was to weigh a deletion by the version that it hides. That
needs a read for each write, which apply otherwise never does. The delay costs at most one
more rewrite of a shard a day.
