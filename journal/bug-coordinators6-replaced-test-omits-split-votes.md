# Votes split over a delayed quorum, and a replaced test hid that

**Who found it:** a model testing the [fix for a delayed quorum](bug-delayed-only-quorum-stops-oracle.md).

**How it showed:** the leading coordinator was killed while the link between the other two had a round trip of 2.2 s. The first ingest committed after 91 and 107 s. At 1.4 s it took 29 to 57 s, and without the delay 1.2 to 1.4 s. That fix had removed the known issue, and replaced its test by one that drops the pre-votes of all coordinators but one, and allows 60 s instead of 50 s. The original test still failed in 20 of 30 runs.

**Cause:** the spacing of campaigns (400 ms) and Raft's random timeout (1 to 2 s) are shorter than the round trip. The pre-votes cross, both succeed, and the votes split until `termBackoff` has grown.

**Fix:** none. The known issue `delayed-only-quorum-stops-oracle` is listed again.

**Tests:** `TestOracleServesOverDelayedQuorumWithTwoCandidates` has the original scenario and limits. `TestFailoverOverDelayedQuorumSplitsNoVote` makes the pre-votes cross. Both are marked as expected to fail.
