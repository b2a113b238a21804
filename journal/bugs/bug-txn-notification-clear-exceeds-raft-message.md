# Clearing notifications built a Raft entry that could not be replicated

**Found by** a model testing transactions and observers.

**Symptom.** 400 pages with 4,000-byte URLs were recrawled 90 times without a worker. The link index then stopped for good, also after a restart.

**Cause.** One command had the key of every notification of a batch, and exceeded the message limit of 128 MiB. Raft appended it, and no follower could receive it. The notifications themselves had no bound: the backlog limit counts rows, and an observer that throttles writes never spills.

**Fix.**

- Notifications are cleared in commands of 1 MiB, one at a time.
- Once such an observer has a backlog limit of notifications beyond two for each row, each unclaimed row keeps only its oldest and its newest, as in a spill.
- Raft refuses a command that exceeds one message.
- The transport sends a larger entry in fragments. A log of the previous release can have one, and its replica can win the election.

Of the other builders, [rollups](bug-rollups-exceed-raft-message.md) and the handover of claims had no bound. The handover now omits what exceeds half a message. Backfills, spills, gaps, snapshots and commands that carry one request were bounded.

**Tests.** `TestNotificationsAreClearedInEntriesOfBoundedSize`, `TestThrottlingObserverKeepsOldestAndNewestNotificationOfRowThatKeepsChanging`, `TestOversizedCommandIsRefusedAndLeadershipContinues`, `TestOversizedEntryOfLogIsReplicated`, `TestExportedClaimsFitOneMessage`.

**Cost.** A report with over 1 MiB of keys takes several entries. The watermark of a coalesced row moves in one step.
