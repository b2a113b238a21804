# Stores that all reboot on volume snapshots lose commits

**How it showed:** three running stores were copied, 100 more pages were ingested, and the stores were started on the copies without restart records. A count fell from 110 to 10 under the same `index_id`, and `verify` passed.

**Cause:** an entry that all voters held was not registered, so nothing outside the shard knew of it. The copies were from the stores' last run, so their incarnations were current too.

**Fix:** [every commit is registered](../decisions/register-every-commit.md). The stores now exit with `lacks writes`.

**Test:** `TestStoresThatAllRebootOnSnapshotsServeNoOldValue`, and the mutant `COMMIT_IF_UNANIMOUS` of `model_registry.pml`.
