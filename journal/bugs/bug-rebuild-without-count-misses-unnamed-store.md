# Without the count, a rebuild missed a store that no running store names

**Found by** the model that wrote [the survey](bug-rebuild-accepts-restored-store.md). Barred stores served once the only other store that they knew was declared lost. So did a copy that was restored with its restart record.

**Cause.** `--rebuild-store-count` was optional if the restart records showed that the stores' lists were no old copies. That says nothing about a store that only a lost one names, and a record can be restored too.

**Fix.** Every rebuild waits for the count, and the hash in the restart record is gone. The stores that report hold exactly what they would hold if the missing one had never existed, so only the operator can tell.

| Option | Verdict |
|---|---|
| Require the count also once a store is declared lost | It leaves the copy with its record. |
| Refuse `--rebuild-from` without the count at the start | A coordinator that still has the flag of a finished rebuild would not start after the upgrade. The wait names the flag in the log and in `status`. |

**Tests.** `TestRebuildWaitsForStoreThatOnlyLostStoreNames`, `TestRebuildWithoutCountRefusesCopyWithItsRestartRecord`.

**Cost.** A script that passes only `--rebuild-from` must add the count. A count that is too low gives up the protection.
