# The change feed failed on the corrections of a repair

**Found by** a model testing the views. After `verify --repair` had removed a malformed link row or an undecodable page, every batch over that commit got HTTP 500.

**Cause.** The feed decoded a deletion like a stored row. It failed in the same way on a deleted member row, and on the delta that clears a malformed counter. Reading the code also showed that it never reported a corrected cluster size, because it follows only the members.

**Fix.** The feed omits deletions and deltas of malformed keys and surplus fields, and reports a removed page as deleted. With the correction of a size, the repair deletes a marker cell before the cluster's members, which the feed reads as a change of that cluster. Merging a scan of the size table was written first and dropped: the hash of a partition includes the table, so a cluster's size and members belong to different partitions.

**Tests.** `TestChangesPassEachKindOfCorrection` and `TestChangesReportCorrectedSizeAndRemovedPage`.

**Cost.** One more write for each corrected size.
