# A removed coordinator wins a term with a forgotten vote

**Who found it:** the Spin model of memberships, once it had [the joint replacement](bug-voter-lost-between-removal-and-promotion.md). It gives the same result for a promotion followed by a removal, which it had not modelled. The bug was not shown on real processes.

**How it showed:** two leaders in one term. A voter had the entry of its own removal, did not know it to be committed, and campaigned. It got one vote and was paused. That vote's replica was rolled back, recovered, and voted for another in the same term. The removed voter then got its last vote.

**Cause:** a recovery waits only for the voters of the present membership. Shards are safe because the coordinators give each term to one candidate, which the model now includes. The coordinators' group has no such registry.

**Rejected:** waiting for the removed member would block each recovery after a replacement. Refusing its vote requests does not help at a member that has not applied the removal.

**Fix:** in a group without a registry, a replica raises its term to that of a pre-candidate before it answers. So a candidate's term is at most one above those of a quorum. A recovering voter skips that term, unless each peer has applied a command after the last change, and so refuses the removed voter's log.

**Test:** `TestRemovedVoterWinsNoTermWithForgottenVote`. The Spin model does not have these two rules; its coordinators wait for every node.

**Cost:** one election, if a coordinator restarts without a proof while a peer has applied no command since the last change of membership or since its own start. A group that has never lost a member is not affected.
