# Programs of v0.4.0 read the digest of a tombstone as its content hash

**Who found it:** a model fixing [the last-seen times](bug-old-program-misreads-last-seen-time.md) of such programs.

**How it shows:** a page is blocked after `upgrade finalize`. v0.4.0 reports it as deleted, with the content hash `erased:` and 16 letters. No view has that hash, and its JSON export omits it.

**Cause:** [the digest](bug-second-revert-under-block-revokes-no-parse.md) is stored in that field.

**Open.** No fix was built. v0.4.0 returns every field of a tombstone, and rejects further bytes and flags. In another column, the digest would no longer move with its version through blocks, reverts, ties and initial loads.

**Test:** the last check of `TestRollingUpgradeKeepsLastSeenTimeOfLateGateway`, which is marked as expected to fail.
