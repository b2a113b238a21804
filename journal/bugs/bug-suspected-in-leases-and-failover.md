# Suspected bugs in observers, leases, drains and failover

**Who found them:** two models, one testing transactions and one testing replication. Most came from reading the code.

| Suspicion | Verdict |
|---|---|
| Coalescing deletes an untried correction. | [Fixed](bug-coalescing-deletes-untried-correction.md) |
| A failover loses a covered lease. | [Fixed](bug-covered-lease-lost-at-failover.md) |
| A feed yields to an earlier shortage. | [Fixed](bug-feed-yields-to-earlier-shortage.md) |
| A drain ignores a running one. | [Fixed](bug-drain-ignores-running-drain.md) |
| The reservation of a read lock excludes other read locks. | [Fixed](bug-reserved-read-lock-delays-readers.md) |
| Six coordinators fail every ingest at a round trip of 2 s. | Not reproduced, see below |
| A silent leader that runs v0.4.0 stays while a follower is down. | Not tested. [The fix](bug-health-silent-leader-stays-while-follower-is-down.md) needs the leader's part, so only its upgrade helps. |
| In a rebuild, `status` says that the leader "has restarted and waits". | Not changed. All waits share that text, and its remedy is right. |
| In a rebuild with mixed releases, the remedy in `status` lacks the cluster ID. | Not tested. The log has the ID. |
| `CheckConnection` misjudges a link of low bandwidth, or a View's lease fails. | Not tested. Neither has a suspected cause. |

## Six delayed coordinators

On real processes, no ingest succeeded for 80 s after the leader was killed. `TestCommitsResumeAfterFailoverWhileAllCoordinatorLinksAreDelayed` delays every link of a coordinator in virtual time, and passes.

| Seconds | Three coordinators | Six |
|---|---|---|
| First timestamp at a round trip of 2 s, one run | 15.9 | 16.4 |
| `Update` at 2.2 s, four runs | 13.4 | 22.0 to 22.1 |
| `SetIfNewer`, as in an ingest, at 2.2 s, eight runs | 13.4 to 13.5 | 18.0 to 18.1 |

So the election is not slower with six. A write takes two more round trips, which left less than one of the 20 s that an ingest could wait. That timeout is the likely cause on real processes, but this was not confirmed.
