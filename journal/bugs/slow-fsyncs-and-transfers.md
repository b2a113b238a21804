# Leadership transfers while all fsyncs are slow

**How it showed:** `TestRollingRestartFailsNoRequest` failed on a machine whose fsyncs took 250 to 700 ms. A stopping store's transfers timed out after 10 s.

**Cause,** from a trace in virtual time. The target's vote requests wait for the fsync of its term and for its registration, which took 1.3 to 2.4 s. Raft aborts a transfer after 1 s, so the leader appended again, and the target lost. A leader that had been deposed by then campaigned against its own target.

**Changes.**

1. A transfer is extended by eight times the last fsync, up to 5 s. For that time the former leader appends nothing, does not campaign, and grants no pre-vote.
2. A store starts another registry call once the last has taken 100 ms, with at most four in flight.

Three coordinators, three stores and nine shards with one writer each, in virtual time. Each log fsync took 250 to 700 ms. The stores were restarted one at a time. The ranges are of six runs.

| Build | Commit p50 before the restarts, s | Longest request during them, s | Shutdown of a store, s |
|---|---|---|---|
| e3957db | 0.93 to 1.03 | 16.2 to 21.9 | 11.1 to 18.7 |
| [Every commit registered](../decisions/register-every-commit.md) | 1.77 to 1.90 | 14.4 to 24.7 | 5.8 to 18.8 |
| With change 1 | 1.77 to 2.00 | 6.9 to 8.5 | 5.1 to 8.4 |
| With both | 1.46 to 1.55 | 5.8 to 6.7 | 4.0 to 9.0 |

So the failed transfers predate the registration of every commit. The slower commits are its price: two fsyncs in a row.

A transfer at such fsyncs can still exceed a client's 5 s timeout. Before these changes, `TestShortFaultRun` also missed a progress timeout twice on that machine. The slower commits are the likely cause, which was not shown.

**Tests:** `TestLeaderWithSlowSyncsAppendsNothingUntilItsTargetHasWon`, `TestDeposedLeaderWithSlowSyncsDoesNotCompeteWithItsTarget`, `TestRegistrarMergesRequestsAndOverlapsSlowCall`.
