# An import could finish while only the leader had its files

**Found** by a model reading the journal, and forced in virtual time: one follower staged the files and died, and the other could not fetch them. `FinishRestore` succeeded.

**Cause.** A follower acknowledges an import's entry without its files. The quorum that commits the end of the import need not have them.

**Fix.** The leader proposes the end only once a quorum responds with checkpoints that include every import. A replica that cannot fetch files logs a warning.

The acknowledgement in Raft still does not cover the files. Each step that confirms data or removes a copy checks them instead:

| Step | Requires |
|---|---|
| Committing a batch | A quorum has staged its files, under the membership of the entry. |
| Finishing the import | A quorum has installed them. |
| Promoting a learner | It has applied every import. |
| Skipping a split | The right shard is installed with the left. |
| Deleting a replica for a snapshot | A quorum of the others responds, and has applied the import's end. |

Withholding the acknowledgement was not built. A follower applies only committed entries, so it would need a second path that fetches files before the commit, also as a new leader.

**Cost.** One checkpoint on the followers of each shard, at the end of an import.

**Tests.** `TestImportDoesNotFinishWhileOnlyLeaderHasItsFiles` fails without the fix. `TestImportSurvivesLeaderIfOneFollowerHasEntryAndOtherHasFiles` tried for a loss, and found none.
