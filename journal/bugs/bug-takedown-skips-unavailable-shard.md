# A takedown returned before every gateway showed it

**Who found it:** a model testing the views found the first route. A model that fixed it read the other two from the code, and forced them in tests.

**How it showed:** after `block` or `expire` had returned, a default query read an earlier snapshot. On the command's own gateway, the first route made the query [wait instead](bug-query-after-block-waits-for-older-lock.md).

A default query reads at a shard's stable timestamp, and the command waits until that has passed its change in each shard of the views.

| Cause | Fix | Test |
|---|---|---|
| The wait passed over an unavailable shard, which returned with an older lock. | The command fails with 503, and says to repeat it. | `TestTakedownFailsWhileShardOfViewIsUnavailable` |
| A deposed leader, such as one that resumes from a pause, answered at its old stable timestamp. | A leader that chooses the snapshot of a View first has a quorum confirm its term. | `TestDeposedLeaderStartsNoView` |
| A merge gave the shard its neighbor's older lock, and so a lower stable timestamp. | From cluster version 8 on, the merge stores a new timestamp, below which no View starts. | `TestViewIsNotBelowStableTimestampFromBeforeMerge` |

**Failed attempts:**

- The ordinary confirmation of leadership for the second route. It reads the commit registry, so default queries stopped without the coordinators, as `TestQueryWithTokenNeedsNoCoordinator` showed.
- A merge that first waits until both shards are stable at its start. Shards with a lasting lock then never merge, and at least four tests of merges failed.

**Cost:**

- `block`, `unblock`, `expire` and `revert` need every shard of the views to succeed. Their changes are committed regardless.
- Each default query waits for a quorum of its first shard.
- After a merge, a default query of a row that is still locked from before it waits for that lock.

The second fix at first trusted a confirmation for a second, which was [another bug](bug-views-rejected-leader-shows-expired-links.md).
