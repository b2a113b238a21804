# The leases of a few cursors made `feed ack` time out

**Who found it:** a model testing the fixes of leases.

**How it showed:** with a round trip of 150 ms to the coordinators and five paginated lists a second, every `feed ack` got 504 after 30 s.

**Cause:** since [each lease is stored](bug-covered-lease-lost-at-failover.md), each took its own log entry under the collector's mutex. That queue grew without bound, and requests for feeds waited in it.

**Fix:** leases wait for a second mutex, and one log entry stores all that arrived before it began. At most one of them waits for the collector's mutex.

**Cost:** a new lease still waits for the entry in progress and its own. In one run of the reproduction, all 17 acknowledgements succeeded, in 1.1 to 3.5 s.

**Test:** `TestConcurrentLeasesShareLogEntries`.
