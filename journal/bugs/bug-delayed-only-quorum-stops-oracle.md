# The oracle stops while the coordinators' only quorum is delayed

**Who found it:** a model varying [the reproduction of a delayed leader](bug-second2-slow-leading-coordinator-fails-concurrent-ingest.md).

**How it showed:** with one of three coordinators killed, and a round trip of 1.2 or 1.4 s at the leader, the group lost its leader in two of three runs, and every ingest then got HTTP 503. At 0.8 s all ingests committed.

**Cause:** a Raft leader steps down if no quorum answers within the fixed election timeout of 1 s, and a new leader's first answers take longer. Also, a client extends the timeout of a timestamp only by the delay of its own link, not by that between the coordinators.

**Fix:** a new leader postpones its first check for a quorum by as long as it has waited for its votes. After five short attempts, or after an answer that took over 0.5 s, a client waits for a timestamp for as long as the coordinator shows that it runs, up to 15 s. The timeouts of writes grow with the duration of that answer. A [confirmation](bug-confirmation-takes-two-round-trips.md) also takes one round trip instead of two.

Extending each attempt by the last answer's duration was considered. An idle client would keep that extension, and wait it out at a paused leader.

**Test:** `TestOracleServesWhileItsOnlyQuorumIsDelayed`, at 1.4 and 2.2 s. It now forces an election with one candidate, and also writes.

That test is less strict than the original, and the fix is partial: [votes split](bug-coordinators6-replaced-test-omits-split-votes.md), and [leaders are lost again](bug-coordinators6-delayed-quorum-loses-serving-leader.md).

**Cost:** a leader that is cut off right after a slow election steps down later. A client whose last answer was late gives up a paused leader after 1.5 s instead of 0.5 s.

The election itself stays slow, since votes are often split on such a link. In virtual time, a timestamp that was requested 20 s after the delay began came within 6 s in 53 of 57 runs at 1.4 s, and otherwise within 56 s. At 2.2 s it took 2 to 97 s. A write then took 4 to 6 s.

On real processes with four clients, from 60 s after the fault on, 50 of 50 ingests committed at 1.4 s, and 36 of 36 at 2.2 s. With aba2d07, 16 of 16 got HTTP 503 at 1.4 s. Each is one run.

## The remaining causes

The earlier tests delayed only the link between the coordinators, so a tunnel through the store could avoid it. With every path delayed by 2.2 s, no timestamp arrived in 150 s, in 20 of 20 runs with three and with six coordinators.

| Cause | Fix |
|---|---|
| Two pre-votes cross, and both succeed. | For up to 5 s, a pre-candidate ignores the pre-votes of a greater ID with an equal log. That needs no measured delay. |
| A candidate times out before its votes arrive. | Its timeout grows by twice the duration of its pre-votes, up to 5 s. |
| Raft sends no heartbeat while a new or quiescent leader skips ticks, so its next check for a quorum precedes the first response. | A reply to a probe counts for that check. |

The first two fixes alone changed nothing in that test: each leader was elected in 6 s, and stepped down 5 s later. All three apply only to coordinators.

| Seconds from the kill of the leader | Before | After |
|---|---|---|
| First timestamp in virtual time, three and six coordinators, 20 runs each | None in 150 | 15 to 20 |
| First ingest on real processes, round trip of 1.4 s | 29 and 24 | 24 |
| The same at 2.2 s | None in 136, in two runs | 36, and all nine later ones committed |

Each real run used a delaying TCP proxy, so the kernel's retransmissions and `TCP_USER_TIMEOUT` were not exercised. The kernel had no `netem`.

**Tests:** `TestCoordinatorsElectLeaderPromptlyWhileEveryPathIsDelayed`, and the two that were marked as expected to fail.

**Cost:** a pre-candidate that reaches no quorum can delay one that needs its vote by 5 s in each term. A failover still takes about ten round trips, and ingests get 503 until it ends.
