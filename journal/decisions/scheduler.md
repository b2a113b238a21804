# One scheduler for whole-index work

## Problem

Every job had its own protocol. A block had one cursor in its cell, so a block of the largest domain would take an estimated 8 to 24 hours on any number of stores. An export gave each partition one contiguous share, and on 30 machines the slowest took 57.5 s and the fastest 18 s. The ranking fill had a third kind of cursor, and reported nothing.

## Design

The public package `scheduler` imports only `client`, so that `linkindex` can use it. Its decisions are in `scheduler/internal/policy`, which has no I/O or clock. It has four parts, and a job uses those that it needs.

| Part | Does | Users | Later users |
|---|---|---|---|
| `Run` | Runs tasks in one process. An attempt that reports nothing for twice the usual time is canceled, and the task runs again once it has returned. Each repeat doubles the timeout. | All | A task of a load is a request to a store. |
| `Job` | Keeps phases and tasks in the cluster, so that any process resumes them | Blocks, the ranking fill | Rules, the stages of a load |
| `ClaimTask` | Divides tasks between partitions whose results stay on their own machines | `export --partition` | Backups, restores |
| `Progress` | Phase, rate and remaining time, stored for `status` | All | |

A restore or a load closes the shards, so it cannot store its progress there. Those will need the coordinators, or the records of the import.

### Jobs in the cluster

A job has one record, and one row for each unfinished task of its current phase. One process owns it, and rewrites the record every second. Another takes over once it has seen no change for 6 s on its own clock.

Ownership only saves work. Three rules give safety:

1. A step of a task commits its effects and the task's row in one transaction. So the row never claims more than was done, and of two concurrent steps one conflicts.
2. The rows of a plan have its ID in their keys. The transaction that replaces a plan deletes them, which fences every attempt of the old one.
3. A phase ends in a transaction that finds no task row. That transaction, like every other on the record, checks the job's version. The version includes the cluster's history, so a restore or a recovery starts the job again. In a new timeline, a process discards what it holds in memory.

One owner is enough: it only scans keys and sends notifications, or later requests to stores. With a claim by each worker on one row, 65,536 tasks in five minutes would need 220 serial transactions a second.

### Sweeps

The version of a sweep is the timestamp of the block's cell. Each caller fences the older block lists, runs or awaits the job, waits for the observer, and writes the final state if the version is unchanged. A repair restarts a sweep by rewriting the cell. The cursor of an earlier release is ignored, so its sweep starts again.

All tasks share one window of pending notifications. It grows while they are processed promptly, and shrinks otherwise, so a sweep takes the capacity that ingest leaves. No shard has more than 6,144 pending.

### Partitions

Each partition has a home range of the tasks, and takes them in a spread order. Then it takes the last tasks of the partition that has the most left.

- A claim is permanent, and a partition's claims form an append-only list. A rerun or a concurrent copy of the command reads the same list.
- A partition is sealed when it finds nothing to take, before it publishes. So its list cannot grow after a command has exited with 0.
- Only partitions that have started lose tasks, so partitions that run one after another keep equal sizes. None takes more than twice the mean.
- A claim at a snapshot of an earlier timeline is refused, since a rollback may have lost claims.

### Publishing an export

The names of an export's files are documented, so they cannot be new each time. Only staged state has new names. A local directory is locked through a file, which NFS and FUSE forward to the server. In S3 an export uses no lock or clock:

1. Every write to a documented name is a multipart upload, and all are created first.
2. The export replaces the object `.cutwater-export-state`, on the condition that it is unchanged since the export began.
3. It aborts all other uploads of the documented names. No earlier export can write after that.
4. It overwrites each earlier file with a placeholder that no reader parses, and then completes its own uploads. So a kill never leaves files of two snapshots, and nothing is deleted. The placeholder's upload is created before the file's, since a server may order uploads by their creation.
5. It deletes an earlier file only if it does not replace it. A marker object with a new name exists from before the request until a response shows that no attempt is outstanding. An export refuses to write a file that has a marker, so a kill at that moment needs an operator. The markers were first a list in the state, which an overtaken export could not correct.
6. It replaces the state again, with a new generation. That voids every checkpoint, so no result depends on deleting one.

A Parquet file is its segments, each a whole Parquet file, and one more footer that lists the row groups of all. So it is claimed and resumed like JSON Lines, and nothing is decoded. Such a file has no page index.

| Rejected | Why |
|---|---|
| Refusing a prefix that has an export | It breaks scheduled exports. |
| Giving the files new names, with a manifest | Users' programs read the documented names. |
| Conditional deletions | MinIO ignores the condition, and equal content has an equal tag. |
| Spooling each task, so that a file has concurrent tasks | A task of 1 GiB is about 5 GB of JSON. A file keeps one stream, which the gateway fills from eight scans. |

## Measurements

`bench/block_sweep.py`, on a 32-core AMD EPYC: every page links to the blocked domain, and 500 pages a second are ingested meanwhile. Each node has one core. The commits before and after alternated three times, and `verify` passed after each run. The host was contended during the last run before and the second run after, and the second before in part. The table has the median and the range.

| | Before | After |
|---|---|---|
| 3 stores, 300,000 pages: `block`, s | 19.2 (16.8 to 34.8) | 15.9 (14.4 to 21.2) |
| `unblock` | 16.9 (15.8 to 30.2) | 17.1 (16.1 to 24.7) |
| 12 stores, 1,200,000 pages: `block` | 41.0 (40.0 to 76.6) | 15.8 (14.5 to 26.7) |
| `unblock` | 57.4 (53.4 to 65.4) | 17.1 (14.7 to 26.6) |
| The greatest p99 freshness of a run, s | 1.23 | 1.71; 0.99 without contention |

So four times the stores sweep four times the pages in the same time. Nothing was run with cold data, or on many machines.

`bench/export_partitions.py --pages 600000` exports 27 million links as Parquet, through four gateways of 1, 2, 3 and 3 cores. These are two runs each on 16 cores of a busy host, so they only indicate the effect. The first run after had the spread order that is described below.

| | v0.5.0 | After |
|---|---|---|
| The slowest partition, s | 28.3, 25.5 | 16.5, 15.0 |
| The fastest | 8.4, 9.0 | 13.1, 12.6 |
| One export without partitions | 12.8, 11.9 | 12.5, 11.7 |

Exports, backups, a prune and a restore also ran once on Ceph 16.2.15 and on SeaweedFS 4.18.

### What failed

- **The first window made ingest 8 s late.** It counted as full whenever it had not polled for a while, and so grew without being the limit. An `unblock` also had one task, which sent the whole window to one shard at a time. The window now grows only if it is still full after a poll, each shard has a bound, and the hidden links are cut at the shards of the pages.
- **Two exports to one prefix failed on their shared checkpoint,** on Ceph and SeaweedFS but not in the model: a large one was a multipart upload, which aborted the other's. It is now one unconditional request.
- **A paused export and its `--resume` replaced each other's parts,** and failed only after the earlier files had become placeholders. The parts are now compared first, and the next run transfers such a file again.
- **Spreading the claims over the whole table [gave wrong results](../bugs/bug-claimed-and-planned-partitions-differ.md).**
- **The S3 tests of exports hung once,** for ten minutes on a loaded host, and their stacks were not kept. More than ten reruns passed. The cause is unknown.

### What it did not remove

The change added product code. The old protocols of sweeps and exports were small, and those of backups, restores, loads, reverts and expiry remain. So do the S3 lock and its presigned deletions, 440 lines that only backups use.
