# `up` misses a second rollback to the same snapshot

**Open**, as `up-misses-second-rollback`.

**Found by** a model testing the rebuild. It put a snapshot of the directory back, ran `up`, and did both again. The second start gave no warning and the former `index_id`, so `ingest --checkpoint` reported success for 100 pages that were gone.

**Cause.** The start that detects the first rollback replaces the tails in the coordinators' restart records. The evidence is then only `LOST_WRITES` in their directories, which the second rollback removes. The log now differs from the record in its salt, which a run on another machine would also explain, so no coordinator reports a loss.

**Fix to try.** Keep a detected loss in the restart record until it is recovered or accepted. That needs a rule for a current directory that is put back, and a change to the model of the record. `RevertRun` does not apply, since it requires a run that has registered nothing. No fix was attempted, for lack of time to check one.

**Test.** `TestCoordinatorsDetectSecondRollbackToSameSnapshot`, marked as expected to fail. It shows that no coordinator exits, which is how `up` learns of a rollback.
