# Proving that a disk is current

## The problem

Every restarted replica asked its peers what it might have forgotten, because an old copy of a disk looks valid. With one of three coordinators down, a restart of a second stopped the cluster until an operator acted. So did a store's crash, for the shards that it led. At 400 machines one is always down. [term-registry.md](term-registry.md) covers only the shards whose running replica won the last election.

## Options

| Option | Verdict |
|---|---|
| A mark of a clean stop in the directory | Not built. A copy has it too, and a crash leaves none. |
| A token left with a peer at a graceful stop | Not built. It does nothing after a crash. |
| The synced position in a file on another disk | Not built. It would survive a reboot, but needs a second fsync for each append, and a snapshot of the machine rolls it back too. |
| Segment number and length in a tmpfs | Unsafe: two copies that have each been opened reach the same numbers (`-DCOMPARE_SEGMENT_NUMBER` of `model_restart.pml`). |
| The segment's random salt and length in a tmpfs | Unsafe alone: after a copy has run on another machine, the original still matches its record (`-DIGNORE_WITNESS`). Nothing on one machine can tell. |
| **That, and an incarnation that the coordinators hold** | Chosen. It holds in 1.3 million states with three starts, and in 18.3 million with four. Each of 12 mutants forgets a promise. |

A coordinator cannot register with its own group, which may have no leader. But a run without a proof needs an answer from every other voter anyway, so each stores the incarnation in a file before it gets that run's first message. Any one of them can then refuse the stale original.

## What the record holds

- **The bounds that each replica learned,** not a flag that the node has caught up. A flag would need an fsync of the learned term before it, would let the replica vote again in that term, and would let one unrecovered replica void the proof of all. A crash before recovery leaves no bounds.
- **The catalog's tail.** With an old catalog and a current log, a replayed split would pass for a first application, and create a replica that has run before. A coordinator's `STATE` needs none: an old one is replayed over, or the log no longer reaches it and the bounds are dropped.
- **The salt of the next segment,** before the control file names it. Otherwise a kill during a start or a rotation would lose the proof.

## Cost

One `pwrite` of 64 bytes after each fsync: 0.93 to 0.97 µs and no allocation in three runs of `BenchmarkRecordTail`, on a busy 32-core machine. That is 0.2% of a 0.4 ms fsync, so a memory mapping was not built; the file also lets tests use an in-memory file system. Throughput was not compared end to end. A store's start takes one or two more writes of the coordinators' log.

## What was wrong at first

Readiness relied on the log position that recovery learns. A replica that skipped recovery and got only heartbeats counted as caught up, because a heartbeat commits only what its receiver has acknowledged. It now asks its leader for that position, without waiting for the answer to vote (`TestReplicaWithProofHasNotKeptUpWhileItLacksEntries`).

The systemd units have `RemoveIPC=yes`, which deletes the user's files in `/dev/shm` when a unit stops. They use a preserved `RuntimeDirectory` instead. No test runs them under systemd.
