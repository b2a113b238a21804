# Guard removal: replication, oracle, disks and shards

A test is evidence only if it fails when its guard is gone. Each guard below was
removed by itself in a copy of the repository, and the tests of its area were run
once. "Timeout" means that the test failed by waiting, not on an assertion. Tests
are in `test/replication` unless a package is named.

## Results

Of 37 guards, 34 were caught at once. Two survivors got new tests, and the third went
away with Pebble. Four guards of that engine are left out below: its successor's are in
[guard-removal-engine.md](guard-removal-engine.md).

| Guard removed | Caught by |
|---|---|
| The oracle confirms leadership per batch | `TestDeposedOracleAllocatesNoTimestamp` |
| An oracle term starts above the committed ceiling | `TestEachOracleTermStartsAboveAllEarlierTimestamps`, `TestTimestampsIncreaseAcrossPowerLossAndClockStep` |
| A read above the stable timestamp confirms leadership | `TestDeposedLeaderServesNoReadDespiteDuplicatedResponses` and two more |
| The stable timestamp waits for a confirmation | `TestDeposedLeaderDoesNotAdvanceStableTimestamp` |
| A read result must match the round's context | `multiraft`: `TestResultOfEarlierReadRoundConfirmsNothing` |
| A confirmation waits until the read index is applied | `TestSlowParentLeaderServesNoRowOfItsChild` |
| The epoch is checked after the confirmation (both checks) | `TestSlowParentLeaderServesNoRowOfItsChild` |
| The epoch is checked at apply | `TestWriteProposedBeforeSplitIsRefusedAfterIt` |
| A proposal names its term | `multiraft`: `TestRequestsOfEarlierTermAreRefusedByLaterLeadership` |
| An overlapping snapshot is refused | `TestChildSnapshotIsRefusedUntilParentAppliesSplit` |
| A tombstone refuses a snapshot | `TestDelayedSnapshotDoesNotRecreateRemovedReplica` |
| A learner is promoted only once it has caught up | `TestMovingReplicaServesOnlyDataThatItHolds` |
| A restarted replica recovers before it takes part | `TestRolledBackStoreElectsNoLeaderThatLacksCommits`, and its coordinator counterpart |
| Recovery waits for silent peers | `multiraft`: `TestCompleteRecoveryCoversEveryEarlierQuorum` and two more |
| It then votes only for the newest reported log | The same two rollback tests, where the leader reports its log |
| It then votes only in a later term | `multiraft`: `TestRecoveredReplicaVotesOnlyInLaterTermForNewestLog` |
| It adopts the reported term | `TestRolledBackReplicaDoesNotConfirmDeposedLeader` |
| A heartbeat past the log's end forces a new term | `TestAcknowledgementDelayedAcrossRollbackIsForgotten` (Raft panics) |
| A replayed split makes the right replica recover | `TestRolledBackStoreElectsNoLeaderThatLacksCommits/before_split` |
| A split partitions lock records | `TestSplitCarriesPendingState` (timeout) |
| A merge waits for every frozen replica | `TestMergeAbortsWhileRightReplicaLags` |
| The freeze is flushed | `TestMergeAbortsWhileFreezeIsNotDurable` |
| A merge absorbs only a frozen replica | `TestRolledBackStoreDoesNotMergeUnfrozenReplica` |
| A merge takes the higher conflict mark | `TestMergeKeepsHigherConflictMarkAndFence` |
| A merge takes the higher fence and safe point | `TestMergeKeepsHigherConflictMarkAndFence` |
| A merge reloads the locks | `TestMergeCarriesPendingState` |
| A frozen replica is kept for its absorber | `TestFrozenReplicaIsKeptUntilLaggingLeftReplicaAbsorbsIt` |
| An abort fences a late freeze | `TestFreezeThatArrivesAfterAbortIsRefused` |
| The log is synced | `TestPowerLossAfterSplitKeepsTheRightShardsLog` |
| Nothing is acknowledged after a log error (with the shutdown delayed by 1 s) | `TestLogFailureStopsStoreAndAcknowledgesNothing` |
| A store checks its cluster ID (both checks) | `TestStoreRefusesDiskOfAnotherCluster` (timeout) |
| The format version is checked | `node`: `TestUnusableDirectoryIsRefusedUntouched` |
| The underused verdict outlives a leader | Survived. Now `TestShardStaysUnderusedAcrossLeaderChange` |

The oracle's confirmation was at first caught only by a timeout: the test waited
for a confirmation that it could duplicate, and none was sent. It now causes one
through a status call.

## Bugs that the tests found

Each test failed before its fix.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A coordinator on the disk of a one-coordinator cluster served that cluster's shard map | It was its own quorum, and never compared its cluster ID with its peers' | Start only once a majority of the peers have the same cluster ID; fail if a majority have another | `TestCoordinatorRefusesDiskOfAnotherCluster` |
| The right shard of a split never had a leader | Two replicas skipped the split by snapshot. An absent replica does not vote, and only a leader sent snapshots | A replica that has been leaderless for two election timeouts sends a snapshot to an absent voter | `TestRightShardRecoversWhenMajoritySkipsSplit` |
| Reads hung after a move from two voters to one | Raft completes a ReadIndex round only on a heartbeat response | Restart the round after a membership change | `TestSoleVoterConfirmsReadsAfterItsPeerIsRemoved` |
| Idle shards on different stores were not merged in 120 s | Each leader change restarted the merge delay, and the replica balance undid the colocation meanwhile | The coordinator keeps the verdict while size and load do not grow | `TestBalancerColocatesAndMergesIdleShards` |
| A replica that restarted during a move never recovered | It waited for the removed peer, and did not ask the others again | Query every peer until recovery completes | `TestRollbackAcrossRandomShardOperations`: 1 of 64 seeds before, 0 of 250 after |

Letting absent replicas vote, as TiKV's uninitialized peers do, was the other
option for the second bug. It needs a durable vote, and a recovery, for a replica
that has no state. A snapshot is committed state and can come from any replica.

## What did not work in the tests

- A fixed amount of writes does not force a snapshot: a checkpoint is skipped
  while a flush is running. Nor does an offer: in 1 of 89 runs the follower still
  caught up from the log. The tests withhold entries until a snapshot is transferred.
- A plain partition does not test a deposed leader, which steps down within two
  election timeouts. Duplicates of one old heartbeat response keep it in its role.
- With 32 clusters at once under the race detector, on a machine with a load
  average of 200, first elections outlasted the client's 5 s. `clustertest.Start`
  now retries, and at most 16 clusters run at once.
