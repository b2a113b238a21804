# `drain` counts a store with a stalled disk as a target

**Who found it:** a model testing the health checks.

**How it showed:** with four stores, one with a stalled disk, `drain` of another was accepted, although only two could hold replicas.

**Cause:** `RetireStore` counted stores by their heartbeats, while placement also excludes those whose disk stays stalled.

**Fix:** both use the same state.

**Test:** `TestDrainDoesNotCountStoreWithStalledDisk`.

**Cost:** none.
