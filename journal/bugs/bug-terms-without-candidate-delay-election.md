# Terms that had no candidate delayed the next election by up to 16 s

**Who found it:** `TestRandomFaultsWithoutRegistryKeepOneHistory/seed=3` failed once: a replica applied nothing for 12 s after the faults had ended.

**How it showed:** a copy of the test printed the time until all replicas had applied a new entry. Of 222 runs, 221 took at most 2.5 s, and one 8.5 s. In that one no replica led, the logs ended in term 6, and the two that could campaign were in terms 10 and 11, each with the longest timeout.

**Cause:** the election timeout [doubled with each term that had no leader](bug-operator2-slow-disks-elect-no-leader.md). A coordinator that recovers may skip a term, and its peers follow it, so a few restarts without a proof counted as failed elections.

**Fix:** a term counts, and is extended, only at a replica that has voted in it, for itself or another, or [whose registration has been late](bug-slow-registration-delays-election.md).

**Test:** `TestTermsWithoutCandidateDelayNoElection`.

**Cost:** none. Four elections in a row that really fail still delay the fifth by 7 to 14 s.
