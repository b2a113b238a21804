# An old copy of the coordinators allocates timestamps below stored commits

**How it showed.** All nodes reboot, the stores on their current directories and the coordinators on copies that are 2 to 3 s old. The clock is behind the last timestamps: it was stepped back, or a failover has just put them up to 1 s ahead. No node refuses. A new transaction misses acknowledged commits until the clock has passed them. An add in that time is acknowledged, but commits below a stored rollup, and is never counted.

| Run | Old copies | Current directories |
|---|---|---|
| Real processes, failover, read of a cell | Stale in 3 of 3, and on e3957db too | 0 of 3 |
| Real processes, failover, 1,300 adds | Sum of 1,204 in 1 of 9 | 0 of 9 |
| Virtual time, clock step of -1 minute, 1,300 adds, one or three nodes of each role | Sum of 1,200 | 1,300 |

**Cause.** A store writes the coordinators' position only with its barriers, every 5 s, so after a crash it accepts any copy from after that write. The oracle then starts at the copy's ceiling or the clock, and both can be below timestamps that the stores hold.

**Fix.** The group commits each timestamp limit before it asks the stores for it. A store writes that limit together with a position that covers its commit, and serves nothing before a heartbeat has checked the position. A copy that a store accepts therefore has that store's limit, and a timeline that may follow a rollback starts above it.

| Rejected | Reason |
|---|---|
| Start above the limit that the stores had reported to the copy | A store can have written a later one, and still accept the copy. |
| Collect the limits of a majority of every shard, as a rebuild does | After a power failure, one unavailable shard would stop all others. |

**Cost.** After such a start, timestamps are 10 to 15 s ahead of the clock, and the first waits for a majority of some shard to raise the limit. The requested limit is 10 to 15 s above the clock, but only 0.2 to 0.4 s above timestamps that are ahead of it. With one window for both, each reboot would have added 15 s.

**Limit.** A store can hold timestamps above its own limit, if another shard's stores raised it: its barriers are then 10 s late, or the clock has just jumped. A copy from before that raise is refused only once one of those other stores reports, and until then such a store returned an old value after an acknowledged write. So a new leader also serves nothing until it gets a timestamp at or above the greatest that its shard has applied.

**Tests.** `TestCounterHasAllCommitsAfterRollbackOfCoordinator`, `TestRepeatedRebootsNeitherAccumulateLeadNorDelayWork`.
