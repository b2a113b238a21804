# A read error soon after a start seemed to be ignored

**Who found it:** a model injecting disk faults.

**How it showed:** in 6 of 97 cases, a read error on a run file neither stopped the store nor showed at the end of its log.

**Cause:** unknown. `isUncached` probes the page cache with `preadv2`, and ignores every error but `EAGAIN`. An error injected there is harmless, since the real read follows and reports its own. Whether the six errors hit that call was not checked.

**Status:** not reproduced. In virtual time, each of the six reads of run files between a follower's start and its first queries as the leader failed once with `EIO`, in separate runs. All six stopped the store with that error, and every query was answered correctly. The in-memory file system has no such probe.

**Test:** none was kept.
