# A repeated rebuild exited as replaced by its own earlier attempt

**Found by** a model testing the fixes of the rebuild. It began a rebuild three times, and the store that had missed two attempts was the first to report to the third. The leader exited with `the stores follow a rebuilt coordinator group`.

**Cause.** The generation came from the clock and the first store alone. Another store could have a greater one, or the same one from another attempt, with which shard IDs and directory versions repeat.

**Fix.** Until a rebuild ends, each heartbeat raises the generation to a margin above that of its store. The command names the generation that it replaces, so concurrent heartbeats and old log entries cannot raise it twice. A random term separates attempts that start from the same generation. Adding the margin only to the clock was rejected, since it fails once the clock is behind.

That alone lost a commit. A restored store that reported first got a shard ID below the former group's, took their shards for ones that it had never held, and voted without a recovery. It now takes no shard for new whose ID is below the generation.

**Tests.** `TestRepeatedRebuildExceedsEarlierAttempts`, `TestCopyThatReportsFirstTakesNoFormerShardForNew`.

**Cost.** The command has a new field. On a store that has ever rebooted, a replica that a snapshot creates hears from its peers first if its shard precedes the rebuild. An abandoned attempt could then [replace the current group](bug-rebuild4-abandoned-rebuild-supersedes-current-group.md).
