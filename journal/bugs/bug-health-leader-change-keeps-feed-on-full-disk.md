# After a change of leader, an abandoned feed kept the disks full

**Found by** a model testing the fixes of the alerts.

**Symptom.** Ingest got 429 for good, with 600 KB of live data.

**Cause.** A feed now yields to a filling disk only after 3 minutes, but only the leader's memory knew that the disk had been filling. Its successor saw a disk that was merely full.

**Fix.** That timestamp is part of the replicated state. The successor starts the 3 minutes again.

**Tests.** `TestOnlyOlderFeedExpiresWhenLowDiskFills/new_leader`.
