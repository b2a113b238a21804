# Turning on `ThrottlesWrites` reloads all spilled rows of a failing observer

**Who found it:** a model testing backfills.

**How it showed:** an observer had failed on 60,000 rows with keys of 4,000 bytes. Once it was registered again with `ThrottlesWrites`, a store with `--memory 512MiB` reached 1,186 and 1,309 MiB.

**Cause:** reloads ignore blocked rows, since those spill again. The queue of a throttling observer never spills.

**Fix:** while such an observer has a spill, its blocked rows spill again. A bound on reloads was rejected, since it would leave valid rows waiting behind failed ones.

**Test:** `TestThrottlingObserverReloadsBoundedNumberOfFailedRows`.

**Cost:** until the spill has ended, failed rows do not stop the observed writes for long, as before the registration changed.
