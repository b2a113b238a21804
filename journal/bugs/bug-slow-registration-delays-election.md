# A shard with slow registrations sometimes elected no leader for minutes

**Who found it:** `TestShardElectsLeaderWhileRegistrationOutlastsItsTimeout`, when it was repeated.

**How it showed:** with registrations of 10 s, a shard had no leader after 146 s in 12 of 840 runs, against 0 of 840 on aba2d07.

**Cause:** a fix for the coordinators' elections applied the election backoff only in terms in which a replica had voted. Reverting that condition gave 0 failures in 450 runs; removing the postponed quorum check of the same change gave 6.

**Fix:** a replica whose own registration has been late applies the backoff in every term, which passed 1,900 of 1,900 runs. Limiting the condition to the coordinators failed `TestTermsWithoutCandidateDelayNoElection`. Applying the backoff in every term but counting only those with a vote still failed 5 of 450 runs.

**Test:** that test. It does not force the interleaving.

**Cost:** after a late registration, skipped terms can lengthen that election.
