# A shard elects no leader while a registration takes over 6 s

**Who found it:** a model testing the fix in [bug-contracts-oracle-livelock-slow-fsync.md](bug-contracts-oracle-livelock-slow-fsync.md).

**How it showed:** it was suspected with slow coordinator disks and a killed store, but not confirmed on real processes. In virtual time, with syncs of 6.5 s, 4 of 16 runs had no leader 2 minutes after the kill. With the fix, all 16 had one within 58 s.

**Cause:** a candidate waited a fixed 6 s for the registration of its term. A registration can take two syncs, so each term was replaced before it was registered.

**Fix:** each registration that ends after its timeout doubles that timeout, up to 48 s, until the replica knows a leader. A candidate that cannot reach the coordinators ends no registration, so it doubles nothing.

**Test:** `TestShardElectsLeaderWhileRegistrationOutlastsItsTimeout` delays the call by 10 s. A first version slowed the disks instead, and often passed without the fix, because the duration of a registration varied.

**Cost:** such an election still takes several attempts: with syncs of 4 s, indexing stalled for 52 s in one run. A candidate that is cut off from the coordinators after late registrations can delay another's election by up to 48 s.
