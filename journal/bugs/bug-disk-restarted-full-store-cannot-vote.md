# A full store overran its space for votes

**Who found it:** a model testing [reads beside a full follower](bug-full-follower-stalls-shard-while-other-is-down.md).

**How it showed:** another program filled the disk of one of three stores, which was then restarted. It fell to 0 bytes, and a write of its Raft log waited for space. After a kill of another store, no leader was elected, and default queries failed. Nothing was lost.

| Cause | Fix |
|---|---|
| Each append was compared with the free space alone. The appends of all shards together took the last 2 MiB. | The host adds the entries that it has accepted and not yet written. |
| The free space omitted up to 1 MiB of recent writes. | The space for appends counts them. |
| A flush could take the space of accepted appends. | The budget withholds that space from flushes. |
| A log copied the live entries of an old segment without a check. | The copy is postponed unless it leaves 1 MiB. |

The first cause is the one that showed. The others are from the code.

**Result:** with real processes, the store kept 1.9 MiB, and all queries were answered about 4 s after the kill.

**Tests:** `TestUnwrittenAppendsCountAgainstLogSpace`, `TestPendingAppendsAndUnmeasuredWritesAreNotSpare` and `TestRelocationWaitsForSpaceWithoutBlockingWrites`.

**Cost:** a nearly full follower drops appends earlier, and its log can keep a segment that it has no space to copy.
