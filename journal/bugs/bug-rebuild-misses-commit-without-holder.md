# A rebuild misses a commit whose holders are all rolled back

**Who found it:** a model reading the recovery code.

**How it showed:** in a test with one replica, the store was restored from a copy, and the coordinators were rebuilt. The store then served the value of the copy, although a later one had been committed.

**Cause:** only the [commit registry](bug-rebuild-empties-commit-registry.md) of the former coordinators knew of the commit.

**Fix:** [no rule can keep the commit](../decisions/fault-model-limits.md), so the bug was the silence, and the manual's "no row is lost". `--rebuild-from` is now refused without `--accept-data-loss`, with a message that says what may be dropped. The leader logs each shard's last commit. `up` rebuilt its coordinators by itself on an old copy, and now needs the flag too.

**Tests:** `TestCoordinatorRefusesLossThatIsNotAccepted`, `TestRebuildOnCopyOfOnlyHolderStartsNewHistory`, `TestClusterStartsNewHistoryOnCopyOfEarlierRun`.
