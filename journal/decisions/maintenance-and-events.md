# Maintenance windows and the event log

## Maintenance

A window is one record in the coordinators' state. It reuses two mechanisms: the planner treats its stores as slow ones, which lose their leaders and keep their replicas, and a coordinator's health monitor gains one cause. The timeout for dead stores counts from the window's end, or a window that is a minute too short would start copying a zone.

One run, with six coordinators and six stores in three zones on 8 cores, at 2,000 changes/s: the command took 2.9 s for the zone of the coordinators' leader, most of it that leader's successor waiting for heartbeats. The zone was then killed for 15 s, with a `--dead-store-timeout` of 5 s. No replica moved, the log has no span of lag for that time, and `verify` passed.

## Events

| Storage | Verdict |
|---|---|
| A table in the stores | Unavailable when shards are, and a new cluster would not be empty for a restore |
| A file on each coordinator, merged by polling | Readable without a leader, but a second replication protocol |
| The coordinators' replicated state | Chosen. The leader proposes at most one entry a second, and no commit waits for it. |

Only the last was built. Stores sample their shards' watermarks in the maintenance pass, because a heartbeat must not wait for a leader's mutex. In the run above, a worker that was paused for 5 s gave one span with a lag of 5.8 s, and `events` took 38 ms.

**Wrong guess.** A new coordinator leader first took a shard's leader for new if it had not measured its load. That missed the elections of a zone failure that included the old coordinator leader. It now compares terms with those that the commit registry had granted when its own term began.

## The console's rates

Heartbeats are 0.6 s apart and samples 1 s, so a burst's rate was measured over 0.6 or 1.2 s and drawn over 1 s. Dividing by the sample interval instead would make a steady rate oscillate. Each sample now defers the surplus part of a heartbeat interval to the next.
