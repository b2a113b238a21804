# `up` misses a second rollback to the same snapshot

**Found by** a model testing the rebuild. It put a snapshot of the directory back, ran `up`, and did both again. The second start gave no warning and the former `index_id`, so `ingest --checkpoint` reported success for 100 pages that were gone.

**Cause.** The start that detects the first rollback replaces the tails in the coordinators' restart records. The evidence is then only `LOST_WRITES` in their directories, which the second rollback removes. The log now differs from the record in its salt, which a run on another machine would also explain, so no coordinator reports a loss.

**Fix.** The record keeps the salt of the old copy and the length that it should have had, in spare words of the log's slot. That stays true for good, so nothing has to clear it, and a current directory that is put back does not match. For a copy of an earlier run it also keeps the incarnation on which the evidence depends, until the witnesses confirm or refute it. The proof of a current directory, and so its model, is unchanged.

**Tests.** `TestCoordinatorsDetectSecondRollbackToSameSnapshot`, `TestRecordRemembersOldCopy`.

**Cost.** None.
