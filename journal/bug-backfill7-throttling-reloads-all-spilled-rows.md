# Turning on `ThrottlesWrites` reloads all spilled rows of a failing observer

**Who found it:** a model testing backfills.

**How it showed:** an observer had failed on 60,000 rows with keys of 4,000 bytes. Once it was registered again with `ThrottlesWrites`, a store with `--memory 512MiB` reached 1,186 and 1,309 MiB.

**Cause:** reloads ignore blocked rows, since those spill again. The queue of a throttling observer never spills.

**Fix:** none was attempted; the bug is **open**, as `throttling-observer-reloads-all-spilled-rows`. A bound on reloads would leave valid rows waiting behind failed ones. The other option is to keep spilling the blocked rows while a spill exists.

**Test:** `TestThrottlingObserverReloadsBoundedNumberOfFailedRows` in `internal/store/notification`, which is expected to fail.

**Cost:** none.
