# After a rebuild, `recover-shards` opened an incomplete restore

**Who found it:** a model testing the operator's tools.

**How it showed:** after one of two partitions was restored, the coordinators were rebuilt and two of three stores were lost. `recover-shards` exited with 0, and the cluster served half a backup.

**Cause:** any history that started at or after the restore's timestamp counted as evidence that all chunks were imported. A rebuild also starts one.

**Fix:** the coordinators must have recorded that the restore imported every chunk, or some replica must have finished it. A first fix required a history that starts exactly at the restore's timestamp, which [the recovery's own fence ends](bug-input4-recovery-refuses-after-its-own-fence.md). The record is read from the status, so the refusal also comes during a rebuild, where a request for a timestamp waited.

**Test:** `TestSalvageRefusesAnIncompleteRestore`. `TestSalvageRefusesARestoreThatHasOpenedNoIntactShard` now starts the history at the restore's real timestamp, so that it still reaches its own check.

**Cost:** if every surviving replica missed the end of a complete restore and the coordinators were rebuilt or upgraded since, the backup must be restored again. Those replicas hold nothing else.
