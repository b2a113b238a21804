# Rebuilt coordinators admitted barred stores that had kept running

**Found by** a model reviewing [the fix for barred stores](bug-known-rebuild-admits-barred-stores.md). Two stores that were barred behind a partition reached the new group before the survivor, and it allocated timestamps for their shard.

**Cause.** A majority of a shard sufficed if its leader had run since the former group admitted it. A store behind a partition has done that too.

**Fix.** The exception is gone: [the survey](bug-rebuild-accepts-restored-store.md) waits for every named store, whether or not it shares a shard with the running ones. No weaker rule is safe. In both cases the two stores see the third and the coordinators fall silent together, and only the third knows whether it has since recovered the shard.

**Test.** `TestRebuildAdmitsNoBarredStoreThatKeptRunning`. `TestStatusListsStoreThatIsDownAfterRebuild` expected the exception, and now expects the wait and its end.

**Cost.** A rebuild waits for a store that is down until it starts or is declared lost. The leader's log and `status` name it.
