# A rebuild of the coordinators and a store with a damaged log wait for each other

**Who found it:** a model testing the [replacement of damaged logs](bug-damaged-log-stops-store.md).

**How it showed:** the rebuild said to start the store. The store exited, and said to start its peers, which ran. Nothing was lost.

**Cause:** a store deletes its log only after its shards have committed without it. No shard commits before the rebuild has surveyed every log.

**Fix:** the store sees the unfinished rebuild in its heartbeats, and exits with the remedy: `declare-lost` with its ID, a lower `--rebuild-store-count`, and an empty directory after the rebuild. The manual has it too.

**Rejected:** deleting the log without the operator. The commit registry was lost with the coordinators, so nothing proves that the peers have every commit of that log.

**Cost:** the store's replicas are transferred whole.

**Test:** `TestStoreWithDamagedLogNamesRemedyDuringRebuild` fails without the fix, and follows the remedy to its end.
