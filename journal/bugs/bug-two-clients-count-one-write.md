# Two clients both counted one page as written

**Symptom.** Two clients send the same version of a page. One writes it, and the other loses its response. Both report `SetWritten`, so neither counts the page as `unchanged`. The views are right.

**Cause.** The retry took any identical value that was committed after the start of its call as its own. The stored state was the same whichever client had written it.

| Option | Result |
|---|---|
| A writer ID in each version | 8 permanent bytes for each page. Not built. |
| A table of recent writers in each replica's memory | Lost by a restart after a flush, and by a snapshot, so the retry would still have to guess. Not built. |
| One outcome record for each request that writes | Chosen. Splits, snapshots and garbage collection already handle such records. |

**Fix.** A conditional write counts as a transaction that starts at its commit timestamp. Its outcome record is in the request's first row, and has the start timestamp of the client's call. A retry that finds an identical value, committed during its call, asks for that record at the first row of each unanswered request. Keying the record by the call instead would not do, since two requests of one call can have the same first row.

**Cost.** One key, of the first row plus 13 bytes, and a value of 16 bytes, for each request of up to 256 pages. It is garbage once the safe point passes it. The CPU cost was not measured.

**Tests.** `TestOnlyOneClientCountsAValueAsWrittenAfterALostResponse`, `TestLostResponseIsToldFromAReplayAfterASplit`.
