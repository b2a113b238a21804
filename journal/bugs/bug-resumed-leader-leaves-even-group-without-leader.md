# A resumed leader could leave an even group of coordinators without a leader

**Who found it:** the [design of even groups](../decisions/even-coordinator-groups.md) left it as a refusal.

**How it showed:** a leader that had resumed from a VM snapshot appended before it learned anything. If it and the lagging followers were half of the group, each half had other entries at the same positions, and refused the other's candidates. Only a rebuild helped.

**Cause:** a confirmation round followed each commit, but none preceded the append.

**Fix:** in an even group, a proposal is appended only after a round that began after it. `model_continuity.pml` shows that the forgotten run and the resumed one do not both confirm a round of their own. Rounds from before the snapshot have the same proposals in both runs, so one log is a prefix of the other.

Letting the resumed leader vote for the other half was rejected. Its half would then have to replace entries by others of the same term, which Raft cannot do.

**Test:** `TestResumedLeadingCoordinatorAppendsNothingInItsTerm` saw 3 and 5 appends without the fix, with four and six coordinators. It gives the followers the round of the forgotten run; no test resumes a real process.

**Cost:** with an even number of coordinators, each of their commits, and so each registration, takes one more round trip among them, without an fsync. Odd groups are unchanged.

**A further cost.** An append now needs a round. If one follower has missed the election and another is silent before the term's first round, the leader holds a new election. `TestRemovedVoterWinsNoTermWithForgottenVote` set up that state in about 6% of its runs, so it now confirms two rounds first. Its faults and its assertion are unchanged.
