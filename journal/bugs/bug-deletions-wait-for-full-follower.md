# Deletions are rejected after a full follower has caught up in its headroom

**Status:** open, as `deletions-wait-for-full-follower`.

**Who found it:** a model reviewing the tests of [reads beside a full follower](bug-full-follower-stalls-shard-while-other-is-down.md). That change had removed this case from the known issues, although its proof covers only a follower that cannot store its lag.

**How it shows:** one store is down, and another program has filled the disk of a second. That follower stores its lag in its headroom, and the shard commits again. But deletions get 429, with the store's name and the remedy. They resume with space, or with the stopped store.

**Cause:** the remaining space is below what a deletion must leave for a flush and the rewrite of a file.

These options were argued, and not built:

| Option | Why not |
|---|---|
| Admit deletions into that space | The store could then not collect what they delete. |
| Keep the lag out of the space for deletions | The follower would not catch up, and the shard would commit nothing. |

**Test:** `TestDeletionCommitsAfterFullFollowerCatchesUpWhileOtherIsDown` asserts the error and the resumption. Its deletion on the full disk is marked as expected to fail.
