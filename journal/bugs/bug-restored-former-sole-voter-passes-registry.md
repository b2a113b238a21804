# A resumed former sole voter could pass the commit registry

**Who found it:** a model reading the [commit registry](../decisions/commit-registry.md), as a lead. It was reproduced in a test, and not on real processes.

**How it showed:** a store was copied with its memory while it was a shard's only voter. The shard then got two more voters and a commit, and failed candidates raised its granted term. On the copy, and without the check at a store's start, as in a resumed process, the store served the shard without that commit.

**Cause:** a sole voter sends no vote request, and so registers no candidacy. Its first commit was refused, and it took the higher granted term for a sign that it had been deposed. It won the next term too, and named the empty entry of its previous term as its position, which was past the registered one.

**Fix:** no other replica can depose a sole voter. So one whose position is before the registered one records lost writes and exits, whatever the granted term. A process that was killed between writing that empty entry and receiving the refusal still passed at its next start, which [was fixed later](bug-resumed-store-serves-stale-reads-and-forks-log.md).

**Test:** `TestRestoredFormerSoleVoterLeadsNoSecondHistory`.

**Cost:** none.
