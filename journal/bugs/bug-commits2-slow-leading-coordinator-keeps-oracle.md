# One coordinator with slow fsyncs kept the oracle

**Who found it:** a model testing the [commit registry](../decisions/commit-registry.md).

**How it showed:** with 2.5 s for each fsync of the leading coordinator, and healthy followers, it still led after 40 s and ingest got HTTP 503. With 0.4 s and a stopped store, `wait` took 12 to 19 s.

**Cause:** a leader applies only what its own disk has. It handed over only after 3 s without any apply, and each apply reset that time.

**Fix:** the leader adds up the ticks in which a committed entry waits and its log write is at least 200 ms old, and subtracts those in which no entry waits. At 3 s it hands over. An entry that takes a whole tick to commit resets the sum, so equally slow disks move no leader. A limit on the age of unapplied entries alone was not built: among equally slow disks, the leader's is often the last.

**Test:** `TestCoordinatorWithSlowDiskHandsOverToFasterPeer`. `TestOracleServesWhileAllCoordinatorDisksAreSlow` still shows that the leader stays. On real processes with delays of 0.4, 1.2 and 2.5 s, a follower led after 15 s, and `wait` took 0.3 to 0.4 s.

**Cost:** one handover. Followers that themselves need more than 100 ms to commit may get none.
