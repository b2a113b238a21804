# A shard committed nothing while one follower was full and the other was down

**Who found it:** the model that wrote the fix in [bug-disks-large-ingest-blocks-backup.md](bug-disks-large-ingest-blocks-backup.md), as a limit of that fix.

**How it showed:** a leader admitted an entry, and another program then filled one follower's disk so that the entry did not fit even in half its ballast. The other follower was down. No later entry committed, not even the safe point that a backup needs. No commit was lost.

**Cause:** entries were withdrawn by an election among the followers that refuse them, and one follower of two is no majority. The leader did not vote for it, since its own log was longer.

**Fix:** the leader votes for that follower, if the replicas that answer have no quorum without the full ones. It compares the candidate's log with its commit index instead of its last entry.

**Why that is safe:** this was first rejected, since the follower that is down may have the entries, which are then on a majority. But an entry is committed only when a leader counts it. Let a voter have led term T, have committed an entry of T, and have a log that ends in T. A commit whose quorum includes it is of term T, and so at most its commit index; or of an earlier term, and so before that entry. One of a later term would have put an entry of that term into its log. So a candidate whose log ends in T, at or above the commit index, has all of them. The commit index is read at the vote, so an entry that commits after the withdrawal is kept. A registration that is still under way either precedes the candidacy and refuses it, or is refused itself.

| Rejected | Why |
|---|---|
| The leader truncates its log | The vote is enough, and changes nothing on disk. |
| The follower acknowledges entries that it has not stored | A commit would be on one disk. |
| A bound on each leader's uncommitted bytes | A follower has any number of leaders, and one entry can exceed the bound. |

**What no fix can do:** an entry that is committed cannot be withdrawn. Nor can one that a leader found in its log at its election, as after a restart, since it may have been committed with the follower that is down. The shard then needs a majority that can store it. `TestGroupCommitsIfLagOfFullFollowerExceedsEmergencySpace` and `TestShardCommitsIfFullFollowerLacksEntryOfEarlierTerm` show these two cases, and are marked as expected to fail.

**Further options, argued but neither built nor tested:**

| Case | Option | Why not |
|---|---|---|
| An entry from before the election | Withdraw it, since the full follower lacks it | The leader cannot tell a follower that never had the entry from one that was silently rolled back after all voters had it. Such an entry commits without a registration, and the withdrawal would lose it. |
| Five replicas | The healthy follower votes by the leader's final commit index | If the leader and the full follower, a minority, both resume from VM snapshots, they could discard a commit that all voters had. |
| A follower that lags | More emergency space | It only moves the limit. |

**Other triggers:** [a follower that lags](bug-disks4-lagging-full-follower-stops-reads.md), and [five replicas](bug-disks4-five-replicas-never-withdraw.md), which is open.

**Tests:** `TestEntryIsWithdrawnIfOneFollowerIsFullAndTheOtherIsDown`, `TestLeaderVotesForFollowerThatLacksOnlyUncommittedEntries`, `TestLeaderKeepsEntriesWhileAnotherFollowerAnswers` and `TestLeaderRefusesVoteIfWithdrawnEntryCommitsAfterAll`.

**Cost:** the shard stalls for 3 s and an election.

**Closed later** by [the admission controller](../decisions/admission.md). Followers now append whatever fits in their headroom, and the withdrawal is gone. `TestShardCommitsIfFullFollowerLacksEntryOfEarlierTerm` and its neighbors pass.

## Reads at a new leader

If the stopped store was the leader, its successor served no read while the full follower could not store an entry of the new term. These options were argued first:

| Option | Why not |
|---|---|
| Read at the registered position, without a commit | It gives wrong answers. The stopped leader may hold a conditional write whose timestamp is below the read, and can commit it later with the full follower. `TestReadBesideFullFollowerDoesNotMissWriteThatStoppedLeaderCommitsLater` makes that commit happen. |
| Register the new term's first entry with one holder, which bars that write | Only that store could then lead. If it were lost, two current stores would need `recover-shards`, so a stall could become a permanent outage. |
| Register that earlier terms end at the position, and have a returning replica truncate its log to it | It may be right, but changes the registry's rules and their model, and needs a leader that serves before Raft commits. Reads of locked rows would still wait. |
| Reject writes once any follower is full and has no replacement | One full disk would stop ingest in a cluster without a spare store. |

**Fix:** the third option, as a *seal* (`internal/multiraft/replica/log_seal.go`). A leader whose first entry has no quorum after 2 s registers the next term for no candidate. The registry then rejects each candidate with an entry of an earlier term after the registered position. A rejected candidate replaces those entries by an empty entry of the sealed term, and campaigns again. The leader of the term after the seal serves once it has applied the registered position.

**Why that is safe:** no discarded entry was registered, so none was committed. The sealed term has no leader, so its one entry is equal on all replicas. Every later leader's log is the registered prefix, followed only by entries of the sealed term or later ones. The position and its holders do not change, so any replica that could lead before still can. A leader without a commit checks the seal at each confirmation, since a rebuild loses it. Spin checks the rules without rollbacks (`-DWITH_SEAL`), and finds the wrong read with `-DIGNORE_SEAL`. With the delay cut to one tick, eight runs of the random fault simulations of `internal/multiraft` requested 242 seals, and passed.

A voter that cannot apply a split has no replica of the new shard, and so could not confirm its reads. The balancer now splits no shard with an exhausted voter, as it splits none with a stopped one.

**Result:** three stores as real processes, on 1.5 GiB each, under ingest, with one disk filled by another program. After a kill of either other store, queries answered within 4.1 s, and an export ran. Ingest got 429, and resumed with the store's return. The counts matched a model, and `verify --replicas` passed.

**Tests:** `TestNewLeaderServesReadsIfLagOfFullFollowerExceedsHeadroom`, `TestWriteThatReadBesideFullFollowerMissesNeverCommits`, `TestShardIsNotSplitWhileDiskOfVoterIsExhausted` and `log_seal_test.go`. `TestReadBesideFullFollowerDoesNotMissWriteThatStoppedLeaderCommitsLater` now runs at cluster version 7, which has no seal.

**Cost:** two fields of the registry, used from cluster version 8. A leader whose quorum takes over 2 s to catch up causes one more election; that delay doubles with each further seal. Shards of an exhausted store without a replacement grow unsplit.

## Writes in that state

**No fix exists.** A confirmed write must survive the loss of any one disk, so it needs two. One store is down, and the follower must first store its lag, which can exceed any headroom. So writes and deletions get 429, with the store's name and the remedy, and resume with space or with the stopped store. Two tests that expected a commit now assert that nothing commits, that reads continue, and that commits resume. [A follower that has caught up](bug-deletions-wait-for-full-follower.md) is an open case.

**Still open:** `locks-wait-for-full-follower`. Only a commit decides a lock, so a backup or a fresh read of a locked row waits, as in a shard without a quorum. Default queries read below the locks. A shard that the full store has no replica of has no quorum at all. `TestLockedRowIsReadIfLagOfFullFollowerExceedsHeadroom` is expected to fail.
