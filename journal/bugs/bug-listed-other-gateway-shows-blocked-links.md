# Another gateway shows links after `block` has returned

**Who found it:** a model testing the views.

**How it showed:** while a Go program was paused in a commit, a second or restarted gateway listed the blocked link.

**Cause:** a lock in any table holds the shard's stable timestamp back, and only the gateway of the command raised its floor.

**Fix:** the command waits until each available shard of the queried tables, now with the ranking tables, is stable at its snapshot. An unavailable shard was at first skipped, which was [another bug](bug-takedown-skips-unavailable-shard.md).

**Test:** `TestTakedownWaitsForLockOfOtherTableInShardOfView`.

**Cost:** a takedown or revert also waits for other programs' locks in those shards.
