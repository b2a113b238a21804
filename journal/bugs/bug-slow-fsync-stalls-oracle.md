# An oracle one write behind its followers

With fsyncs of 2.5 or 4 s on all coordinators, `TestOracleServesWhileAllCoordinatorDisksAreSlow` failed in 1 to 2% of its runs, and more often on a busy machine. No answer was wrong.

**Cause.** The followers can sync two entries together while the leader takes two writes. The second is then committed, and the leader applies it only after its own fsync. Each timestamp waited for that apply, as Raft's ReadIndex does. After 3 s the wait also counted as a stall, and the leader was moved.

**Fix.** A timestamp reads no applied state, so `ConfirmTerm` waits only for the quorum. A leader's pending write counts toward a stall only once it has taken longer than the last commit did.

A first version measured a commit only if its index was the last one at some tick, and the case of 4 s failed as often as before. With the second, the test and its original assertions passed 300 of 300 runs.
