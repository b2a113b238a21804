# Restored coordinators forget commits of which no store has heard

**Who found it:** a model fixing [restored memory](bug-snapshot-with-memory-loses-commits.md). It was shown in tests, and not on real processes.

**How it showed:** a coordinator was restored with its memory while the other holder of a commit was down, or a sole coordinator ran on a copy after a reboot. The group allocated a shard ID twice.

**Cause:** only the stores can tell that the coordinators lack a commit, and they kept its position in memory alone. So a restore while the whole cluster was stopped was never noticed, however old the copy.

**Fixed in part:** a store writes the position to `BARRIERS` whenever it writes that file, which is at least every 5 s, and when it stops. A leader that lacks it exits, and names `--rebuild-from`. At first `up` did not recognize that exit, and restarted such coordinators until its timeout. It now rebuilds them.

**Tests:** `TestCoordinatorsExitIfStoreKnowsForgottenCommit`, with a store that was killed and one that was shut down. `TestCoordinatorsAllocateNoReportedShardID` relied on the restart hiding the rollback, and now deletes `BARRIERS` for that.

**Cost:** one file write when a store stops. Coordinators that were restored from copies must be rebuilt even if the stores were stopped.

## What that left open

The loss remained for commits since the last heartbeat, since a killed store's last write, or while no store ran. The leader also answers until a store that knows reaches it.

Let A and B commit, B return to its snapshot, and A stop. B and C hold what they hold if A has merely stopped, when they must go on. Only a third record on the stores could tell. The stores that take it must meet those that the next leader asks, so one of the two sets is at least half of the stores.

That was tried in its weakest form: while a coordinator is down, or with fewer than three, a commit only waited for recent heartbeats of most stores, and changes of the directory and the shard map were exempt. Four tests of `test/replication` failed, and it was removed before any record was written:

- Timestamps and elections need commits. So with half of the stores down, the shards on the other half stop too, until an operator declares the first half lost. Today they go on.
- That `declare-lost` is a commit which no such set can record. The running nodes hold the same whether the silent stores have recorded a forgotten commit or not, so the gap would remain in exactly those outages.

## Fix

That argument holds for 2f + 1 members only. [Groups of four and six](../decisions/even-coordinator-groups.md) survive one restored member with no store's help. The stores' check stays for the odd groups, and a sole coordinator without a restart record starts a new timeline; [the limits](../decisions/fault-model-limits.md) has the proof that they can do no more.

**Tests:** `TestEvenCoordinatorGroupSurvivesResumedFollower`, `TestResumedLeadingCoordinatorRespondsOnlyInLaterTerm`.
