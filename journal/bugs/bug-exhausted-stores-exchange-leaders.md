# Equally exhausted stores exchanged their leaders without end

**Who found it:** a model testing [a restart on critical disks](bug-disks4-critical-disks-strand-restarted-store.md), whose script prints the leaders.

**How it showed:** three stores had 26 MiB free each, and the leaders of their shards changed every few seconds. No commit was lost.

**Cause:** two conditions disagreed. Every exhausted store handed its leaders over once a second. But since [an earlier fix](bug-disks2-fullest-store-keeps-leaders.md), an exhausted store that takes deletions accepted them once a quorum was exhausted.

**Fix:** one predicate, `isTooFullToLead`, decides both. A store that refuses deletions, or that is exhausted while no quorum needs such a disk, still hands over.

**Test:** `TestEquallyExhaustedStoresKeepTheirLeaders`.

**Cost:** while a quorum is exhausted, a store that takes deletions keeps its leaders even if a peer has more space. The cluster takes the same writes with either leader.
