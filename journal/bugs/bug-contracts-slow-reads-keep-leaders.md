# A store with slow or hung reads keeps its leaders

**Who found it:** a model testing the contracts between nodes.

**How it showed:** with each read of one store delayed by 2 s, no batch was indexed within 10 s, and `status` named no slow store.

**Cause:** the delay that a store reports had only its log writes, event loop and heartbeats.

**Fix:** it now has the longest positioned read of any file, finished or not, and an overdue apply. Pending reads are counted per heartbeat interval, so that a read takes no lock.

**Test:** `TestStoreWithSlowReadsIsNamedAndLosesItsLeaders`.

**Cost:** two reads of the clock and two atomic additions per file read; not measured.
