# After a rebuild of the coordinators, a store on a copy lost commits

**Who found it:** a model following a documented limit. It was shown in tests, and not on real processes.

**How it showed:** in three ways, each of which returned the value before the last commit.

- After the rebuild, a sole replica restarted on a copy.
- After the rebuild, one holder of a commit was declared lost, the other restarted on a copy, and the third replica lagged.
- One holder had resumed from a snapshot before the rebuild. It and the lagging replica elected a leader while the other holder, which ran, was cut off from them.

**Cause:** the [commit registry](../decisions/commit-registry.md) is lost with the coordinators. It had no position of a shard until the shard's next election or registered commit, and so admitted any candidate.

**Fix:** while heartbeats are answered by an unfinished rebuild, each leader registers its last commit. The rebuild ends only once every shard has a position of its leader's term. Nothing is registered before the survey is complete, and a shard's first position or candidate must reach the log of every voter that the survey has seen, except on stores that are lost or accept a loss.

Writing the surveyed positions into the registry was considered. A running leader names its previous registration, which is older, and would be told to exit. The record would also lack the holders, whose acceptance of a loss clears it.

**Tests:** `TestSoleReplicaOnCopyAfterRebuildIsRefused`, `TestStoreOnCopyAfterRebuildElectsNoLeaderThatLacksCommits` and `TestStoreThatResumesBeforeRebuildElectsNoLeaderThatLacksCommits`. Each failed in every run without its fix.

**Cost:** one write of the coordinators for each heartbeat of a leading store during a rebuild, which ends a heartbeat later. If a store stops between the survey and the end of the rebuild, its shards may wait for it. A shard whose leader had uncommitted entries may elect again.

## What no rebuild can restore

- A commit whose holders are all lost or rolled back before the survey. Only the registry knew of it.
- The positions of shards that were merged away. They stop only a former shard's voters that [all resume together](bug-resumed-voters-confirm-each-other.md).
- The checksum of a position. A resumed leader that appends past the other holder's log before the survey ends passes, and that holder then exits for its differing entry. The rebuilt oracle gives no timestamp by then, so only requests in flight and resolved locks can append.
