# The coordinator's packages

**Problem.** `coordinator` had 68 methods and embedded the node. `leader` had 59, embedded `coordinator`, and was embedded in the balancer and the collector. Any file could reach any field, and one mutex guarded the heartbeats, the slow stores and the rebuild attempts.

| Option | Result |
|---|---|
| Each subsystem applies and locks its own part of the replicated state | Not built: one command changes the directory, the history and the ceiling together, and a reader could see a part of it. |
| **One state machine; each subsystem owns its soft state for one term** | In use |

`metadata.State` is that state machine. Only the registry inside it has a lock of its own, since stores read it apart from the rest. A subsystem gets a `leadership.Term`, through which it proposes and confirms, and the other subsystems that it calls. None can reach the coordinator. The largest type now has 32 methods.

The replication tests were not changed with the split.

**A bug found meanwhile.** `TestRemovedVoterWinsNoTermWithForgottenVote` failed in 14 of 100 runs, and I suspected the new recovery. The cause was the extension of the election timeout by slow fsyncs: it also applied to a leader, and restarted at each tick. An isolated leader whose last fsync had taken 50 ms never stepped down. `TestLeaderStepsDownWithoutQuorumAfterSlowSync` shows it.
