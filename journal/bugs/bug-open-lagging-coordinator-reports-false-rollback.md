# A coordinator with a slow disk reported lost writes

**Found** in a run with 400 stores, and reproduced by a model that delayed a log read and the next leader's fsyncs. That leader wrote `LOST_WRITES` and advised `--accept-data-loss`, although nothing was lost.

**Cause.** A heartbeat handler outlived its term, and returned a position that two followers had committed before the new leader had written it. That leader looked for the entry, confirmed its leadership, which waits for the entry, and then failed without looking again. `HasPosition` gave the same result if a truncation fell between its two reads.

**Fix.** The check is repeated after the confirmation. A heartbeat whose term has ended is refused, wherever its handler has waited. `HasPosition` reads the base last.

A file from v0.4.0 does not say which evidence it stands for, so deleting it unconditionally would hide real losses. The node deletes it once it has caught up from its peers, which is safe in both cases. Until then it counts as rebooted.

**Tests.** `TestLeaderWithSlowDiskAcceptsPositionThatItsFollowersCommitted` and `TestHasPositionDuringTruncation` fail without the fix. `TestCoordinatorDeletesLostWritesFileOnceItHasCaughtUp` covers the existing removal of the file. The refusal of a late heartbeat has no test of its own.
