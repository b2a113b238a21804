# Over a delayed quorum, the coordinators lose a leader that already serves

**Who found it:** a model testing the [fix for a delayed quorum](bug-delayed-only-quorum-stops-oracle.md).

**How it showed:** one of three coordinators was killed, and all links of the remaining follower had a round trip of 1.8 s. In 4 of 4 runs the group elected 3 to 5 leaders in 150 s, and 2 or 3 ingests after the first commit got HTTP 503. No answer was wrong.

**Cause:** only a new leader's first check for a quorum is postponed. Each later one needs a response within 1 s. Why the responses pause is not established.

**Fix:** none at the time. The pauses were [found and fixed later](bug-delayed-only-quorum-stops-oracle.md#the-remaining-causes).

**Test:** `TestOracleServesOverDelayedQuorumWithTwoCandidates`, marked as expected to fail, does not force this loss.

## Attempts that were not kept

In virtual time, no write failed in 4 runs of this scenario, so the pauses probably come from TCP or TLS. Each number below is one run of 150 s on real processes, on a busy machine.

| Change | Ingests that failed after the first commit |
|---|---|
| None | 3 |
| The check for a quorum and the follower's leader timeout allow two measured round trips | 2, 1 |
| That, and a first version of the [attempt against split votes](bug-coordinators6-replaced-test-omits-split-votes.md) | 1, 1 |
| Only `keepaliveTimeout`, which also sets `TCP_USER_TIMEOUT`, at 9 s instead of 3 s | 3, 4, 4 |
| All three | 0, 0 |

So the longer Raft timeouts alone are no fix, and the keepalive timeout seems to be a second cause. A fixed 9 s would delay the detection of every dead connection, also on fast links. A keepalive timeout that follows the measured delay was not tried.
