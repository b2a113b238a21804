# Coordinators that moved while the stores were down could be forked by old copies

**Who found it:** a model fixing [the second group of a restored coordinator](bug-retired-coordinator-with-old-list-forks-group.md). It was shown in a test, and not on real processes.

**How it showed:** two of three coordinators were replaced at new addresses while the store was down. Old copies with the old list then heard from that store, and elected a leader.

**Cause:** only the stores can tell old copies that their group has moved, and the move did not wait for any store to know of it.

**Fix:** a leader changes the membership only once a quorum of every shard, or all its stores that are not lost, have stored that the present version *is changing*. A recovering copy that misses a voter already waits for a set of stores that meets such a quorum.

- The leader first commits an entry without effect, so a quorum has stored that the present version is committed. A copy of an earlier version is therefore refused, and no member after a plain power loss is.
- A learner replaces a voter in two versions, and the second is automatic. So a copy of the announced version also waits if its learner is at none of the addresses.

| Option | Verdict |
|---|---|
| Tell the stores after the change | The power can fail between the two. |
| Wait for a quorum of any one shard | It need not meet the shards of an old copy's map, if stores were added since. |
| Wait for all stores | One store that is down would keep a lost coordinator from being replaced. |

**Tests:** `TestCoordinatorsChangeMembersOnlyWithQuorumOfStores` and `TestOldCoordinatorsFormNoGroupIfNoHeartbeatWasAnsweredSinceTheirMove` replace the expected failure, whose move without a store no longer ends. `TestOldCoordinatorsWaitForLearnerThatMayHaveReplacedVoter` has the second rule.

**Cost:** while a shard lacks a quorum of running stores, no coordinator is added or removed, until those stores return or are declared lost. Each change takes one more commit, and a file write on every store.

A majority of coordinators on copies, which find all their voters, is outside the promise. Its leader [exits](bug-restored-coordinator-forgets-last-commits.md) when a store that knows better reaches it.
