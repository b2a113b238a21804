# A combine queue's backlog could hold back an old segment indefinitely

**Found by** a model reading the code for the cause of the stalled ranking watermark.

**How it showed.** In a test, a run with a backlog in a new segment did not apply the only update of an older one. It was not run on separate processes.

**Cause.** A run took segments by bucket and keys in byte order, so a steady backlog always preceded the last of either. An incomplete run also kept the notifications of its complete segments.

**Fix.** A run takes the oldest segments first, and keys in the order of their first update. It returns an `observer.IncompleteError` with only the segments that have updates left. `OnChange` still gets ascending keys.

**Test.** `TestOldestSegmentCompletesBesideBacklogOfLaterOnes`.
