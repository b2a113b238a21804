# Spilling the notifications of a lagging observer

## Problem

Notifications lived only in memory, so a shard refused writes to an observed column at `--max-backlog`. A user's view observes the column that the link observer writes. With its worker dead, the link observer's commits were refused, and then ingest.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Collapse the backlog to "rescan the changes since T", like a backfill | A deletion or a `Notify` leaves only a tombstone, which collection drops. The rescan would have to hold the safe point, and so fill the disk, or teach the collector about observers. |
| A keyspace of its own in the runs | It scans densely, but a shard would be two spans of keys in every split, merge and snapshot. |
| One key in the row for each notification | Exact and needs no read, but grows with the changes. A combine queue notifies a few rows without end. |
| **One record in the row for each observer**, with its oldest and newest timestamp | A reload steps over the other keys that were written since the first spill. |

The leader proposes spills and reloads from its maintenance round, so the commit path did not change, and followers need no limit of their own.

## What the design had to get right

- **The key's timestamp is not the notification's.** A row can be reloaded and spilled again with the same notification, and the first deletion would hide the second record. Each command takes a version above the last, and is void if another came between.
- **The limit counts notifications, not rows.** Otherwise a few hot rows grow without bound.
- **Two timestamps stand for all between them.** A late result from an expired claim could clear the oldest, and raise the watermark above the omitted ones. Such a result now clears all of a row or nothing. 40 seeds of the random test did not notice the removal of that guard; `TestLateResultDoesNotRaiseWatermarkAboveSpilledChanges` does.
- **A backup reads memory and records at one log index.** Notifications move in both directions, so no order of two reads sees them all.
- **The link observer still throttles**, since that is what slows a crawler down. It asks for it with `ThrottlesWrites`.

## Result

`up --memory 512MiB` on tmpfs, with the tutorial's view registered and no worker for it, and 250,000 changes. One run each, on a busy machine.

| | Before | After |
|---|---|---|
| Link index at the end of the ingest | 52,449 pages blocked; `wait` timed out after 20 s | A new page indexed in 1.9 s |
| The view's rows in memory | 60,790 | 19,279 |
| The view catches up, exactly, once a worker runs | 18 s | 15 s |
