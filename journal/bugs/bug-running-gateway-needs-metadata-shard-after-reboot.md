# After the coordinators reboot, a running gateway needs the shard of the metadata

**Who found it:** a model testing the fixes of rollbacks.

**How it showed:** the shard of table `linkindex` had no quorum, and all coordinators rebooted. A running gateway's export of an available shard then got 503, in 3 of 3 runs. A restarted gateway served it.

**Cause:** the cached ranking state and `version8Start` are [valid only in their timeline](bug-feeds-gateway-keeps-cluster-version-after-rollback.md). Only `openWithFallback` fills them from the coordinators' copy of the metadata.

**Open:** no fix was attempted. Both caches could be filled from that copy after `ErrUnavailable`. That adds a fallback to two packages, and needs tests against rollbacks, where an outdated cache gives wrong answers instead of a delay.

**Test:** `TestPageFieldsNeedNoShardOfMetadataAfterCoordinatorReboot` is marked as expected to fail. It covers `version8Start`, not the ranking state.
