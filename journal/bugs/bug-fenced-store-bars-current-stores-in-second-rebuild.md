# A fenced store bars the current stores in a second rebuild

**Who found it:** a model testing the [fences of unnamed stores](bug-fence-unnamed-store-erases-commits-after-rebuild.md).

**How it showed:** `recover-shards` fenced store-2 and store-3. The cluster was then rebuilt from earlier copies of stores 1 to 3, without store-4, which returned, was fenced and exited. At a second rebuild it was counted and started, as the manual requires. store-2 and store-3, which held the current data, were fenced and exited. No shard served, and the rebuild had not ended after 60 s. This showed in 2 of 2 runs on real processes; v0.4.0 was not run.

**Cause:** `RestoreDirectory` in `internal/coordinator/directory/restore.go` ignores the fences that a fenced store reports only after a complete rebuild. During the next one it records them, although they belong to the lost history.

**Open.** No fix was attempted. To try: store each fence with the generation that recorded it. During a rebuild, apply fences only after the survey, and drop those of a sender that a later generation has fenced. The new field needs a cluster version gate.

**Workaround:** empty the directory of each fenced store before the next rebuild, and omit it from the count.

**Test:** `TestFencedStoreFencesNoOtherStoreInSecondRebuild`, marked as expected to fail. Without the shard recovery in the lost history, its check passes.
