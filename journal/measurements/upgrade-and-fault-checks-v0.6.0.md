# Checks of the upgrade, the recovery and the flow control of v0.6.0

A model that wrote none of the code ran the nodes as separate processes, on a busy machine. It found no loss, no wrong answer and no permanent stop.

## Upgrade

Each directory had pending pages. Where its release has them, it also had blocks, a running sweep, an expiry, a revert and a named feed. Six were killed during indexing. The expected exports came from the old release.

| Check | Commit | Result |
|---|---|---|
| 11 directories and 7 backups of the five releases, finalized or not; first starts killed 11 times; old and new nodes mixed | Just before fba04f0a | All 24 runs had equal exports, and the feeds continued. 8 were repeated on 5f03ce32. |
| Restores, initial loads and reverts that v0.3.0 to v0.5.0 left unfinished | fba04f0a | The same command completes them. A load of v0.4.0 then exits with 1, since that release recorded no input. |
| Clusters that the five releases had rebuilt or recovered | Before and at 7afaa4c9 | All 10 open whole, and can be recovered again. The directories that v0.5.0 discarded stay refused. |

## Recovery

These ran on 7afaa4c9 or its drafts, and the last row on 44979977.

| Check | Result |
|---|---|
| 19 recoveries under load and splits; 10 from subsets and stale copies during moves and merges | A plan with all quorums lost no acknowledged page. The others passed `verify` after a repair. |
| Directories of each release, with `apply` and the first starts killed | Equal exports, and unchanged old directories |
| A plan applied again, or former directories, on 10 sets of nodes | Right answers or refusals |
| The former cluster beside the new one; `up --accept-data-loss` killed in both stages | No loss |
| 120 damaged files under `inspect` | 111 gave a warning or an error. A deleted `BARRIERS` (5) and a lost tail of the log (4) gave neither. |
| Ingests, feeds, exports, backups and tokens from before a loss | Each fails, and names the cause. |

Three refusals of the upgrade had lost their tests with the former procedures. 98857be7 added new ones.

## Histories, overload and placement

| Check | Commit | Result |
|---|---|---|
| Clients' histories, 10 runs with 225 faults | 9e61496d to b4616b47 | 8 passed, the last on b4616b47. The other two are explained below. |
| 8 lasting faults, with the longest pause of commits | 44979977 | 1.8 s at most |
| 10 kinds of kills and pauses of an overloaded cluster, three runs | 04891b84, 31023591, 5f03ce32 | No acknowledged page was lost. 20 further requests were accepted within 13 s of each fault's end. |
| Four layouts of zones, with an added and a drained store, two also with a paused one | 19bdad55 | No shard moved in the last 30 s of a steady load. |
| 35 reproductions of earlier bugs | 9e61496d to 5f03ce32 | All passed. |
| Three edited tests of claims and slow workers | 5f03ce32, a0cc7376 | Each fails without the code that it covers. |

- One history had two replicas in one zone. The first shard goes to the first three stores that register, and a third zone takes over about 2 s after it appears, as in v0.5.0.
- In another, a paused test client ended with SIGHUP, probably because its shell had exited. That seed passed when it ran in the foreground.
- A gateway that started during a backlog refused ingest for 10 s after the backlog had drained, and one request waited for 40 s. d45f6262 addresses both. On b4616b47, one run had the full rate within 9 s of the worker's start. The long wait did not recur.

## Not covered

Loss of unsynced writes, histories with TLS or across a recovery, more than 8 stores, and an upgrade with users' own observers.
