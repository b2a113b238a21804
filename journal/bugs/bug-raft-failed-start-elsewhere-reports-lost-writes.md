# A start that never reached the coordinators made the only directory look damaged

**Found by** a model testing the fixes of recovery. It started a store once with another restart record and a wrong `--coordinators`, and the next normal start exited with `lacks writes`.

**Cause.** Opening the Raft log starts a segment. Neither the first record nor the coordinators knew of that run, so the log looked like a copy.

**Fix.** A store opens its log only after its first heartbeat, as it does its catalog. Accepting any log with a later segment number was rejected: an old copy that was opened elsewhere has one too. A run elsewhere that ends between that heartbeat and its registration still causes the refusal.

**Test.** `TestStartThatReachesNoCoordinatorLeavesNoEvidence`.

**Cost.** A store that starts before the coordinators no longer reads its log while it waits for them.
