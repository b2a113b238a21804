# Snapshots of a split's left shard delete the right shard's rows

**Who found it:** a model testing storage.

**How it showed:** one follower was down during a split, and the other stored the split but did not learn that it had committed. Both caught up by snapshots of the left shard, and dropped the rest of their range. The right shard then had one copy, and one wiped disk lost rows that had been committed on three.

**Cause:** a snapshot could replace any older copy of its shard, also a wider one. A test asserted that this happens.

**Fix:** the majority that commits a split has the split's entry, and so every row, in its logs and runs. Only those replicas need protection. The left shard's state names the entry's position until the right shard has committed an entry of its own (`internal/store/pending_split.go`). A replica that is offered a snapshot, and has that position in its log, commits and applies the split first.

The other paths that delete a range:

| Path | Why it keeps that majority |
|---|---|
| A replica learns of its removal, or of a merge, from the coordinators | While a split is pending, the left shard removes no member and joins no merge. |
| A snapshot replaces a replica with a lower ID | That replica was removed, as above. |
| A copy is destroyed to make room for its snapshot | The check of the snapshot comes first. |
| A second split replaces the recorded position | It waits for the first. |
| A merge finds no frozen replica | That disk was rolled back, and is the minority that may be lost. |

Two other designs were rejected on paper. Keeping the uncovered runs loses the entries that only the log has. Refusing the snapshot until the right shard has a quorum deadlocks if that quorum needs this store, which refuses the right shard's snapshot because of the overlap.

**Tests:** `TestRightShardRecoversWhenMajoritySkipsSplit`, which now also loses the leader's disk, and `TestLeftShardIsUnchangedUntilRightShardHasQuorum`.

**Cost:** two more log entries for each split. A split, merge or removal in the left shard waits for the right shard's first election. The shard state has a new field.
