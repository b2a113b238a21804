# Stale facts in gateways, workers and clients

## Problem

A gateway that outlived its cluster reported the old `index_id`, so `ingest --checkpoint` skipped every record on an empty cluster and exited with 0. After a restore through one gateway, another answered `wait` from its cached watermark and exported 0 of 100 links. `recover-shards` loses commits, and changed no identity at all.

## What is cached

| Fact | Held by | Replaced cluster | Restore, `recover-shards`, rebuild |
|---|---|---|---|
| Shard map, store directory, relays | Router | The router ends. Their versions start again at 1, so it would never have accepted the new ones. | Their versions increase, as before |
| Last timestamp, the floor of default queries | Router, gateway | Discarded | Still below the oracle |
| Suffix list, schema version | `linkindex.Index` | Discarded | Read again after the first response |
| `index_id` | Gateway | Discarded | The history's start |
| Watermark, shared progress polls | Gateway, client | Discarded | Not used in another history |
| Stable timestamps | Stores only | | Default reads are raised to the history's start |
| Registrations | Shards | The worker registers again | The shards keep them |
| Snapshots, cursors, feed checkpoints, running exports and backups | Users | Fail with the client; later ones precede `index_id` | Stores refuse the timestamp |
| Pins | Gateway | End with the client | Expire as usual |
| Locks of a commit in progress | Client | Stores refuse the cluster ID | The commit aborts, since a recovered shard may lack a lock |
| Ingest checkpoint, running ingest | `ingest` | Each response has `index_id` | The same |

## Options

Only the last was built, and none was timed.

| Option | Why not |
|---|---|
| An identity cell, read with every request | One more read per query, all on one shard, whose outage would stop every query. |
| Poll the identity | Wrong answers until the next poll. |
| Restored and recovered shards report their own mark | That was the design for restores. A request that reads no such shard learns nothing, and `wait` and `/v1/ready` read none. |
| Clear the router's caches for a new cluster | A scan in progress would go on in the empty cluster and end as if complete. Every cache above the router, a program's too, would need its own reset. |
| The coordinators keep (cluster ID, start timestamp), and responses carry it | Chosen. It adds no request: only a field or two in each batch, and atomic loads. |

## Consequences

- A rebuild loses no row, but starts a history too, because the record of earlier recoveries is lost with the old group. Feeds then need a new export.
- `/v1/ready` takes a timestamp. Failing without one would take every gateway out of its load balancer while default queries still work, so it answers `confirmed: false`, and `ingest` retries that.
- A timestamp that a user carries from a replaced cluster is recognized only by being below the new `index_id`. That fails if the old cluster's clock was ahead by more than the time between the two.
