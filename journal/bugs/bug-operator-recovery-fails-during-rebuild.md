# During a rebuild, `recover-shards` could not recover a range without a copy

**Found by** a model testing the operator's procedures. Each run failed with `coordinator is not the leader`, so the rebuild never ended.

**Cause.** Such a range has no descriptor, so no store was to be barred. The command for that was empty, and Raft rejects an empty entry.

**Fix.** An empty command is not proposed, and such a range [bars every lost store](bug-operator-recovery-wipes-undeclared-store.md).

**Test.** `TestRecoveryDuringRebuildNeedsEveryStoreDeclaredLost`.

**Cost.** None.
