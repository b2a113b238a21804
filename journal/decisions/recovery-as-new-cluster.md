# Every recovery creates a new cluster

## Problem

v0.5.0 had three procedures after a loss: `LOST_WRITES.accepted`, `recover-shards` and `--rebuild-from`. Each forked the history but kept the cluster, node and replica IDs. A copy and its original then looked alike, so the coordinators inferred ancestry from timestamp limits, log ends and generations, while heartbeats arrived in any order. Ten open known issues came from that, and each fix added a rule.

## The procedure

All nodes are stopped. Only the stores' directories are read; the coordinators' are not needed.

1. **`recover inspect --data-dir OLD`** prints a report. It holds a shared lock on `LOCK`, opens the catalog and the Raft log read-only, verifies the checksums of the run files, and applies each replica's whole log with the store's own state machine, to memory.
2. **`recover plan REPORT... --coordinators ADDRESSES --accept-data-loss`** is a pure function of the reports, the addresses and a random seed. The seed gives new node IDs, and the coordinators' IDs give the cluster ID.
3. **`recover apply --plan PLAN --output-dir NEW`**, with `--data-dir OLD` for a store or `--coordinator ADDRESS` for a coordinator, writes one directory. For a store it inspects OLD again, and refuses unless the report has the plan's digest. It hard-links the complete run files that the new catalog names (or copies them across file systems), and numbers later files above them. It begins with `IDENTITY.pending`, and ends by renaming that to `IDENTITY`.
4. The nodes start on the new directories with their usual flags.

### What a report has

For each stored replica: its stored descriptor, the end of its usable log, and the shards that result from applying that log (several after a split, a wider one after a merge). A replica with a damaged record or file is listed as damaged, and has no result. The usable log ends before an unreadable entry, an import whose files the store lacks, or a merge whose frozen replica it lacks. A log that does not open leaves the checkpoints.

### How the plan chooses

- Within one shard ID, the log decides as in an election. Only that winner's unapplied entries count for its range and epoch. Any other replica offers only rows of its stored range, at its stored epoch. So the uncommitted split or merge of a deposed leader never outranks the shard's real history.
- The rows are cut at every boundary. For each interval, each shard ID offers its newest replica that has those rows. The greatest epoch wins, and on a tie the greatest stored epoch. A leader evaluates commands at its applied epoch, so an uncommitted tail has at most one split or merge. Such a split ties with the committed one that it competes with. A merge takes the greater epoch of two shards, so it is discarded if any replica shows that its right shard was unfrozen.
- An interval without a replica starts empty, and is listed. So are the stores that reports name and that have no report, each shard whose old voters have no quorum among the intact reports, and the time of each shard's last commit. A replica with damage, a cut log or lost writes does not count towards that quorum. Without `--accept-data-loss`, the command prints only this list.
- All shards get the join of all observer registrations and the greatest safe point. Locks below that are dropped, since their outcomes may have been collected.
- The timestamps start above every reported limit, and 10 s above every reported timestamp, those of locks included. That timestamp is each shard's fence, so no earlier transaction commits. The history [starts above the coordinators' clock too](../bugs/bug-recovery-from-copy-serves-lost-timestamps.md).
- A restore counts as complete if any replica has finished it, or any store has recorded the history that it starts.
- It refuses: reports with replicas of two clusters, a repeated node ID, no replica at all, an unfinished restore or initial load, and a directory that a recovery of v0.5.0 or earlier has barred (below).

### The new cluster

Shard IDs and epochs start again at 1. No membership, freeze, pending split, tombstone, log, term, mark of `declare-lost`, pin or feed is inherited. Names, failure domains and drains of stores are.

A new shard's voters are its source and the reported stores that were voters of the source's shard. Only the source has the replica. It sends the others snapshots before any election, as after a split that a majority has skipped. They keep their own files for 15 minutes, so a snapshot fetches only files that differ. The balancer adds missing voters.

The coordinators allocate no timestamp until every shard has a leader and a majority of `--replicas` as voters. Until then no client has read or written, so the attempt can be abandoned without any loss. From then on a commit is on two disks, like any other. That wait is replicated state, and `status`, `/readyz` and a metric name the stores that it needs. Replica moves need no timestamp.

### Why attempts cannot interfere

| Trigger | Result |
|---|---|
| An old directory or process returns, paused or not, at any time | It has another cluster ID, which is checked first. Heartbeats, registry calls, Raft streams, snapshots and requests are refused. |
| The old cluster is started again after an attempt | Its directories are unchanged. Run files are never modified, except that a repair restores damaged bytes. |
| `apply` is killed | NEW has no `IDENTITY`, so no node starts on it. The same command continues. |
| `apply` is repeated, or runs twice at once | A finished directory of that node is left as it is. The lock excludes a second writer. Any other content is refused. |
| OLD has run between `inspect` and `apply` | The digest differs, and `apply` refuses. |
| Two plans, also from the same reports | Two clusters. A directory of one is refused by the other. |
| One plan is applied again after its cluster has run | That directory is an old copy of its node, which the commit registry and the stores' record of the coordinators detect as usual, since the new registry has a complete record for each shard. If all are, it is the rollback of every record: a new timeline. |
| A recovery of a recovered cluster | The same procedure. Nothing refers to the earlier one. |
| Tokens, feeds, cursors, open clients | The timeline has no ancestor, and the cluster ID differs. |

The old cluster can still run beside the new one, on other addresses. That is two clusters, as after a restore.

### `up --accept-data-loss`

It recovers if the run count shows a rollback, if a node exits during the start with an error that names `cutwater recover`, or if a plan of the stopped stores has a shard without a quorum. Otherwise the flag changes nothing. It writes all new directories under `recovering/`, and commits by renaming that to `recovered/`. Any later start deletes the former, or finishes moving the latter into place. The old directories move to `before-recovery-CLUSTER_ID/`.

## What stays

- The detection of lost writes, and `declare-lost`.
- The timestamp limit. It orders timelines after a rollback of the coordinators, and gives the plan its first timestamp.
- The refusals that earlier recoveries have stored, as one function that the coordinators and the plan share. It refuses a fenced store, a directory below the limit of an accepted loss, any directory of an earlier generation than a finished rebuild, and one of that generation that is beyond the rebuild's cutoff. The third is stricter than v0.5.0, which admitted an earlier copy and so had to tell it from an original.
- An unfinished rebuild, or a file `LOST_WRITES.accepted`, stops its node with the advice to run `recover`.

## Results

7afaa4c9 removed 4,301 lines of Go and protocol definitions and added 2,588, without tests and generated code. It removed 4,664 lines of tests and added 1,343.

| Step | Input | Time, 3 runs |
|---|---|---|
| `inspect` | A cleanly stopped store with 200,000 pages, and 534 MiB of run files and catalog in the page cache | 0.16 to 0.20 s; `cat` of its run files took 0.11 to 0.13 s |
| `apply` | The same store, with hard links | 0.23 to 0.25 s |
| The plan, in `BenchmarkNewPlan` | 400 stores and 12,000 shards | 0.41 to 0.44 s |

The machine had 32 cores and a load average above 100. Both `inspect` and `apply` read every run file, so a store that exceeds its memory should take two passes at the speed of its disk. Neither that nor a recovery on many machines is measured.

## Options

| Option | Verdict |
|---|---|
| Keep shard IDs and logs, and rewrite only the IDs | Memberships are in log entries and tombstones, so the issues of inherited voters would remain. |
| Report only checkpoints and log ends, and apply the log in `apply` | A merge in an unapplied tail moves later commits of the right shard's rows into the left log, which the plan would not see. Registrations, restores and timestamps in the tail would each need a second decoder. |
| One voter for each new shard, and the balancer for the rest | The balancer does not know which stores have the files, so a loss of only the coordinators would copy two thirds of the data. |
| Open only when every shard has all its replicas | After the loss of a zone, the outage would last until a third of the data is copied, although two voters give a commit its usual durability. |
