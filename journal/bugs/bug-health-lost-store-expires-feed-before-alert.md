# The low disk of a removed store let a feed expire before its alert

**Found by** a model testing the fixes of the alerts.

**Symptom.** A feed expired 12 s after a disk had become low.

**Cause.** The mark of a store that was removed with a low disk stayed for the whole term, so the warning period had long elapsed.

**Fix.** A low disk counts for 15 s after its last heartbeat.

**Tests.** `TestOnlyOlderFeedExpiresWhenLowDiskFills/removed_store`.
