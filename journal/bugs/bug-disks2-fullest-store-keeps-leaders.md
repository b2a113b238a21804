# A store that refuses deletions keeps its leaders

**Who found it:** a model testing the fixes of transfers and full disks.

**How it showed:** of three exhausted stores, one had too little space for deletions. It kept its leaders, and the deletions of their shards got 429 although the other two were a quorum.

**Cause:** the choice of stores that lose their leaders compared only the levels of the disks, and an exhausted store refused every offer to lead.

**Fix:** that choice uses the order that selects the limiting disk. With only this change the script still failed, so a store that takes deletions also accepts an offer once a quorum is exhausted.

**Test:** `TestStoreThatAloneRefusesDeletionsLosesItsLeaders` and `TestExhaustedStoreLeadsOnlyIfAQuorumIsExhausted`.

**Cost:** none.
