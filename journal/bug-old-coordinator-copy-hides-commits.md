# An old copy of the coordinators allocates timestamps below stored commits

This is the known issue `old-coordinator-copy-hides-commits`.

**How it showed.** All nodes reboot, the stores on their current directories and the coordinators on copies that are 2 to 3 s old. The clock is behind the last timestamps: it was stepped back, or a failover has just put them up to 1 s ahead. No node refuses. A new transaction misses acknowledged commits until the clock has passed them. An add in that time is acknowledged, but commits below a stored rollup, and is never counted.

| Run | Old copies | Current directories |
|---|---|---|
| Real processes, failover, read of a cell | Stale in 3 of 3, and on e3957db too | 0 of 3 |
| Real processes, failover, 1,300 adds | Sum of 1,204 in 1 of 9 | 0 of 9 |
| Virtual time, clock step of -1 minute, 1,300 adds, one or three nodes of each role | Sum of 1,200 | 1,300 |

**Cause.** A store writes the coordinators' position only with its barriers, every 5 s, so after a crash it accepts any copy from after that write. The oracle then starts at the copy's ceiling or the clock, and both can be below timestamps that the stores hold.

**Fix.** None yet. A new timeline could start above the stores' timestamp limits, as a rebuild does. That puts the timestamps up to 15 s ahead of the clock after each power failure. A one-line experiment that started each timeline near the limit removed the bug in 5 of 5 runs, and turned `commit-torn-in-lost-timeline` into a refusal in the one run that was inspected. It had no other test.

**Test.** `TestCounterHasAllCommitsAfterRollbackOfCoordinator`, whose case with a clock step is marked.
