# One consumer's `until` makes another's lost checkpoint valid

**Who found it:** a model testing the last fixes.

**How it showed:** two consumers computed the same steps. After a rollback of all directories, the slower one requested a step that the faster one had applied before it. The lost checkpoint of the faster one then got 200 instead of 410. It had a count of 110, and the index 10.

**Cause:** the coordinators [record a computed `until`](bug-identity4-feed-refuses-until-between-checkpoints.md) for all clients, and the value does not tell in which term it was recorded.

**Fix:** lost commits lie in the gap between the copy's ceiling and the next epoch. An `until` in that gap is no longer recorded. The batch ends at the next timestamp with the tag of the epoch after the gap, at most 1 ms later. That needs no record, is the same for each repetition, and is no checkpoint of a lost history.

An ordinary failover leaves a gap too. So the rule applies only before an epoch with `may_follow_rollback`: its leader has inherited nothing from a restart record, and has since applied no ceiling in a term whose leader it has known. The record keeps that state across further restarts. Failovers, process restarts, rolling reboots and all epochs of earlier releases are unmarked.

Weighed and not built: a tagged checkpoint for every computed `until`. Outside a gap, commits can lie between the two values, and a consumer that passes its own `until` on would apply them twice.

**Tests:** `TestLostCheckpointIsRefusedAfterBatchOfSecondConsumer`, `TestLostCheckpointIsRefusedAfterRollbackAndRestart`. `TestFeedCatchesUpInComputedStepsAcrossReboot` and `TestFeedEndsAtComputedUntilAfterRollingReboot` cover the cases without a rollback.

**Cost:** after a reboot of all coordinators, a consumer that passes an `until` from the downtime as `since`, instead of the batch's checkpoint, gets 410. Its request equals that of a consumer with a lost checkpoint. The error names the remedy. `OracleEpoch` has a new field, which earlier releases ignore.

**Still open,** as `computed-checkpoint-accepted-outside-downtime` (`TestLostComputedCheckpointIsRefusedAfterBackwardClockStep`): a lost computed checkpoint is in no marked gap if the clock is behind it at the restart, or if the rollback has restored the machines' memory too.

**Failed attempt:** refusing each millisecond boundary as an end of a batch, which would cover another cluster. It aborts valid batches with an `until` that is computed from a time. In general, a computed value has no bits of its history: once any consumer has used it in the new one, the holder of the lost one sends the same request. Only tagged checkpoints for every `until` separate them, with the cost above.
