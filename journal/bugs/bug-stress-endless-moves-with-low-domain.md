# One low disk cost every shard a failure domain, and replicas moved without end

**Found by** a model testing full disks, with five stores in the domains a, a, b, b and c. The idle cluster copied 320 to 550 replicas every 15 s.

**Cause.** Disk relief moved the replicas off c into a or b. The diversity rule saw c as an improvement without regard to its space, and then moved voters between a and b.

**Fix.** Diversity counts only stores with space. A shard gives up a domain only for a disk that is full, not for one that is low. The reproduction then copied nothing in 60 s, and all 25 shards kept three domains.

**Test.** `TestLowDiskNeitherCostsFailureDomainNorCausesEndlessMoves`.

**Cost.** The only store of a domain keeps its replicas until it is full.
