# A rebuild misses a commit whose holders are all rolled back

**Who found it:** a model reading the recovery code.

**How it showed:** in a test with one replica, the store was restored from a copy, and the coordinators were rebuilt. The store then served the value of the copy, although a later one had been committed.

**Cause:** only the [commit registry](bug-rebuild-empties-commit-registry.md) of the former coordinators knew of the commit.

**Not fixed.** Every surviving disk is the same as in a history in which the cluster stopped at the time of the copy. A rule that refuses this rebuild also refuses that valid one. No code was tried.

**Test:** `TestRebuildOnCopyOfOnlyHolderServesNoOldValue`, marked as expected to fail.
