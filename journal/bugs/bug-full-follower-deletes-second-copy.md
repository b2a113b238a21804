# A full follower deleted the second copy of acknowledged writes

**Found** by reading, and then forced in virtual time. No release had the import. With the leader killed, the shard had no leader until it returned, and the loss of its disk would have lost the imported rows.

**Cause.** A follower whose snapshot does not fit beside its replica deletes the replica first. `FreeSpaceForSnapshot` inferred that a quorum without it has the data, since that quorum had committed the snapshot's entries. The inference had three gaps:

| Gap | Only the leader then had |
|---|---|
| The other follower acknowledges an import's entry without its files. | The imported rows |
| The other follower has since returned on an old or empty disk. | All rows, instead of only the last writes |
| The log was checked while the replica ran, so it could catch up and acknowledge entries before it stopped. This follows from the code, and has no test. | Those entries |

**Fix.** The follower asks the other members, and deletes its replica only if a quorum of them has the snapshot's position, and has applied the end of the shard's import. It deletes nothing during an import, whose staged files it would lose too. It checks its own log after it has stopped the replica.

A silent member counts if it is not lost and the shard never had an import: it is then as good as any stopped follower.

| Option | Why not |
|---|---|
| Count no silent member | Simpler, but a full follower could no longer restore a quorum while the third store is down. |
| Acknowledge an import's entry only with its files | It would also remove `import_split.go`, but a follower could not get past an entry whose files its peers have merged, so each missed import would cost a snapshot. Not built. |
| Record in the shard's state that all members have applied the import | It needs a command and a poll by the leader, to gain only the case under Cost. |

**Cost.** In a shard that has had an import, a lagging follower without space for two copies waits for space while the third store is down. So does any such follower while the third store has lost its data.

**Tests.** `test/replication/shipping/full_follower_test.go`; all five cases fail without the check of the peers. `TestShardElectsLeaderAfterSnapshotWithoutSpaceWhileStoreIsDown` had stopped reaching the deletion when snapshots began to reuse files. It now replaces the files, and asserts the deletion.

**Still open.** Since [no silent member counts](bug-full-follower-counts-silent-member.md), that cost applies to every shard. It is a case of `full-follower-stalls-shard-while-other-is-down`, shown by `TestShardCommitsIfFollowerHasSpaceForOneCopyWhileOtherIsDown`.
