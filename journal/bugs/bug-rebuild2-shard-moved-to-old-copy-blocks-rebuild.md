# A rebuild never ended if a shard had moved to a store after its copy was taken

**Found by** a model testing the fixes of the rebuild, with one replica. After the accepted loss, `recover-shards` asked for a store to be declared lost, although all ran.

**Cause.** No store had a descriptor of the moved rows. The command took only a lost store as the explanation of such rows.

**Fix.** An accepted loss explains them too, and the refusal names that step. The command [plans after the survey](bug-rebuild2-copies-of-different-ages-serve-unsplit-shard.md), so the rows are on no store that has yet to report.

**Test.** `TestRebuildRecoversShardThatOldCopyLacks`.

**Cost.** None.
