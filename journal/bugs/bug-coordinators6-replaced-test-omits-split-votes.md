# Votes split over a delayed quorum, and a replaced test hid that

**Who found it:** a model testing the [fix for a delayed quorum](bug-delayed-only-quorum-stops-oracle.md).

**How it showed:** the leading coordinator was killed while the link between the other two had a round trip of 2.2 s. The first ingest committed after 91 and 107 s. At 1.4 s it took 29 to 57 s, and without the delay 1.2 to 1.4 s. That fix had removed the known issue, and replaced its test by one that drops the pre-votes of all coordinators but one, and allows 60 s instead of 50 s. The original test still failed in 20 of 30 runs.

**Cause:** the spacing of campaigns (400 ms) and Raft's random timeout (1 to 2 s) are shorter than the round trip. The pre-votes cross, both succeed, and the votes split until `termBackoff` has grown.

**Fix:** none at the time, so the known issue was listed again. It was [fixed later](bug-delayed-only-quorum-stops-oracle.md#the-remaining-causes).

**Tests:** `TestOracleServesOverDelayedQuorumWithTwoCandidates` has the original scenario and limits. `TestFailoverOverDelayedQuorumSplitsNoVote` makes the pre-votes cross. Both are marked as expected to fail.

The second showed the bug in 100 of 100 runs. The first depends on random timeouts, and showed it in 47 of 100.

## An attempt that was not kept

It applied only to coordinators, and only to a peer whose probes take 1 s or more, which is a round trip of 0.5 s. If the pre-votes of two equal logs crossed, the greater replica ID ignored the other's grant for two round trips, once in a term. A candidate and its voter also waited two round trips before their election timeouts began.

| Seconds from the kill of the leader to the first answer | Without | With |
|---|---|---|
| Virtual time, round trip of 1.4 s, a timestamp (25 and 30 runs) | 11 to 38, median 17 | 12 to 28, median 13 |
| Virtual time, 2.2 s (25 and 30 runs) | 35 to 89, median 55 | 34 to 60, median 44 |
| Real processes, 2.2 s, an ingest | 91 and 107 (the first report's runs) | 76 and 125; 75 and 91 with an earlier version |
| Real processes, no delay | 1.2 to 1.4 (the first report's runs) | 1.2 to 1.4 |

With it, the original test passed 30 of 30 runs, and the tests of replication, the protocol and `internal/multiraft` passed, as did 20 seeds of the simulation. But real processes showed no gain, which does not justify a change to elections. A vote also still split in 30 of 30 runs of the second test. The likely cause is that a link's delay is measured only after a request on it has timed out, and two followers' Raft connections are idle. On real processes the link also moved to a tunnel and back, which resets its connections.
