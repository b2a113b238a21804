# A coordinator's original forgets the commits of its copy

**Who found it:** a model reading the recovery code.

**How it showed:** in a test, a copy of coordinator B ran with `--declare-lost` for C, and allocated a shard ID together with A. Both were killed. The original of B, with its restart record, and C then allocated that ID again.

**Cause:** C never saw the incarnation of the copy, and alone confirms the proof of the original. No store had heard of the commit.

**Fix:** `--declare-lost` excused a voter without fencing it. A copy now [recovers from a blocking set](../decisions/coordinator-recovery.md) and registers its incarnation with each member of it. The original asks a quorum less itself, and those two sets intersect. So groups of four and six need no flag, and the original is refused its proof. The flag remains for a power failure after which a member stays down. It needs `--accept-data-loss`, whose message names this case, and starts a new timeline.

**Test:** `TestOriginalOfCoordinatorCopyAllocatesNoShardIDTwice`, for three, four and six members.
