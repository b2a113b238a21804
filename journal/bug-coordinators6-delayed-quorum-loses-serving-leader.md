# Over a delayed quorum, the coordinators lose a leader that already serves

**Who found it:** a model testing the [fix for a delayed quorum](bug-delayed-only-quorum-stops-oracle.md).

**How it showed:** one of three coordinators was killed, and all links of the remaining follower had a round trip of 1.8 s. In 4 of 4 runs the group elected 3 to 5 leaders in 150 s, and 2 or 3 ingests after the first commit got HTTP 503. No answer was wrong.

**Cause:** only a new leader's first check for a quorum is postponed. Each later one needs a response within 1 s. Why the responses pause is not established.

**Fix:** none. It is part of the known issue `delayed-only-quorum-stops-oracle`.

**Test:** `TestOracleServesOverDelayedQuorumWithTwoCandidates`, marked as expected to fail, does not force this loss.
