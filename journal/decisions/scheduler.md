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

Each partition has a home range of the tasks, and takes them from the front. Then it takes tasks from the back of the partition that has the most left.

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
5. It deletes an earlier file only if it does not replace it. The state lists the name before the request, and until a response shows that no attempt is outstanding. An export refuses to write a listed name.
6. It replaces the state again, with a new generation. That voids every checkpoint, so no result depends on deleting one.

A Parquet file is its segments, each a whole Parquet file, and one more footer that lists the row groups of all. So it is claimed and resumed like JSON Lines, and nothing is decoded. Such a file has no page index.

| Rejected | Why |
|---|---|
| Refusing a prefix that has an export | It breaks scheduled exports. |
| Giving the files new names, with a manifest | Users' programs read the documented names. |
| Conditional deletions | MinIO ignores the condition, and equal content has an equal tag. |
| Spooling each task, so that a file has concurrent tasks | A task of 1 GiB is about 5 GB of JSON. A file keeps one stream, which the gateway fills from eight scans. |
