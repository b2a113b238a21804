# A learner without imported files replaced a voter that had them

**Found** by looking for further uses of the assumption behind [the deleted second copy](bug-full-follower-deletes-second-copy.md), and then forced in virtual time. No release had the import.

**Symptom.** One store was down during an import, and a learner of the shard could not fetch its files. The move completed, and the replaced voter deleted its replica. With the leader killed, the other two could not serve the shard, and the loss of the leader's disk would have lost the imported rows.

**Cause.** A learner was promoted once its log had caught up, but a replica acknowledges an import's entry without its files.

**Fix.** In a shard that has had an import, the leader first asks the learner whether it has applied all imports. No import is proposed between that answer and the change of the membership, and one that was staged under the old membership is rejected, as before. A promotion so never lowers the number of copies.

| Option | Why not |
|---|---|
| No promotion during an import | An initial load takes hours, and a lost store must be replaced meanwhile. |
| Require the learner to stage each import | A learner that is down, or still receives its snapshot, would stop the import. |
| Leave the joint membership only once the new voters have applied it | It adds a round trip to every move of every group, and a learner without space would keep the shard joint. |

**Cost.** One request to the learner for each move of such a shard. During the import, also one empty entry, and a pause of the shard's imports until the learner has caught up, for at most 2 s an attempt.

**Test.** `TestLearnerWithoutImportedFilesReplacesNoVoter`, during and after the import. Both cases fail without the fix.

## A search for further cases

`TestAcknowledgedWriteIsAlwaysOnTwoDisks` runs imports and transactions under seeded moves, splits, merges, transfers, power losses, and stores that get no files or entries. After each step it searches the synced logs and runs of all stores for every acknowledged value. Without this fix 4 of 30 seeds fail, and with it none of 200. It has no full disks.

A first version only killed one store at the end, and passed 350 seeds without the fix. Random faults also missed the bug until they preferred the store of a new learner.
