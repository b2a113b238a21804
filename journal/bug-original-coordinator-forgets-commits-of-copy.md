# A coordinator's original forgets the commits of its copy

**Who found it:** a model reading the recovery code.

**How it showed:** in a test, a copy of coordinator B ran with `--declare-lost` for C, and allocated a shard ID together with A. Both were killed. The original of B, with its restart record, and C then allocated that ID again.

**Cause:** C never saw the incarnation of the copy, and alone confirms the proof of the original. No store had heard of the commit.

**Not fixed.** B and C have the same state as in a history in which the copy never ran and A crashed. They can tell the two apart only by waiting for A, which would stop every group that restarts while one member is down. The alternative is to remove `--declare-lost`, without which a group whose member has lost its disk can wait without limit. No code was tried.

**Test:** `TestOriginalOfCoordinatorCopyWithLostPeerAllocatesNoShardIDTwice`, marked as expected to fail.
