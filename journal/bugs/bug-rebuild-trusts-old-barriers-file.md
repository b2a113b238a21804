# An old `BARRIERS` file lowered the timestamps of a rebuild

**Found by** a model following a lead, with the two tests below.

**How it showed.** Of the two stores that had the last timestamp limit, one was down and one had an old file. With the new clock behind, the rebuilt oracle started below earlier timestamps. And after the only store was restored, the new history started at the copy's limit, so it included snapshots of rows that the copy lacks.

**Cause.** The floor came from a majority of each shard, which overlaps the majority that stored the limit in one store only.

**Fix.** [The survey](bug-rebuild-accepts-restored-store.md) hears from every store. The floor is also at least the clock, which helps where every store that knew the limit is lost or rolled back. No guarantee relies on that.

A file that lacks bars is covered in the same way, since every store has them. One that names retired stores makes the rebuild wait until they are declared lost.

**Tests.** `TestRebuildStartsAboveLimitThatOldBarriersFileLacks`, `TestRebuildFromOldCopyRefusesSnapshotsThatFollowIt`.

**Cost.** None beyond the survey.
