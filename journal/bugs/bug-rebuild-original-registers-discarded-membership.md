# A paused original registers the membership of the discarded history

**Who found it:** a model testing the [check of commit registrations](bug-barred-store-registers-discarded-commit.md). The bug precedes that check: 92a8b3d8 showed it in 1 of 3 runs.

**How it showed:** after a drain, a store was paused with a pending `RegisterShards` call. The coordinators were rebuilt from copies that preceded the drain, and the copy of that store ran at another address. The original then resumed, and exited. After its next restart, the store that the discarded history had drained waited for a store that the current history never had. Of its 12 replicas, 2 to 4 stayed behind, also after a reboot of all stores and `declare-lost`, and `recover-shards` found nothing to do. No loss was seen.

It showed in 2 of 4 attempts on real processes, since the call races with the heartbeat that stops the original. With the original killed, 4 of 4 passed.

**Cause:** `RegisterShards` checks only the sender's node ID, which the original shares with its copy. The discarded membership has the greater version.

**Fix:** none was attempted, since no time remained to test one. The request could carry the sender's generation, to be checked as in `OmitBarredRegistrations`.

**Test:** `TestCoordinatorsRefuseShardRegistrationOfPausedOriginal` is marked as expected to fail. It sends a recorded request of the original with the discarded descriptor, and checks only the registry.

**Ended in v0.6.0,** in which [every recovery creates a new cluster](../decisions/recovery-as-new-cluster.md). `test/replication/recovery` has this trigger.
