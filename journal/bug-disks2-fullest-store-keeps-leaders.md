# A store that refuses deletions keeps its leaders

**Who found it:** a model testing the fixes of transfers and full disks.

**How it showed:** of three exhausted stores, one had too little space for deletions. It kept its leaders, and the deletions of their shards got 429 although the other two were a quorum.

**Cause:** the choice of stores that lose their leaders compared only the levels of the disks.

**Fix:** it uses the order that selects the limiting disk.

**Test:** `TestStoreThatAloneRefusesDeletionsLosesItsLeaders`.

**Cost:** none.
