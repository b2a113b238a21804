# A store whose fsyncs hang grows beyond `--memory`

**Who found it:** a model testing the operator's tools.

**How it showed:** under 100 changes a second, a store with `--memory=512MiB` had 900 MiB after 80 s, and grew by 15 MiB/s even after the load had stopped. v0.4.0 reached 4.2 GiB in 120 s.

**Cause:** the stalled node hands over its leaderships, so the new leaders probe it. It answers heartbeats without its disk, and Raft answers each with the same append. Every response to those waits for the log, and its `To` pointed into the received message, which kept the entries and their frame alive.

**Fix:** `decodeMessage` copies `From`. A replica with 1,024 responses that wait for its log drops further appends, which the leader repeats.

**Tests:** `TestPendingResponseDoesNotRetainRepeatedAppend` and `TestStalledLogBoundsPendingResponses`. Each fails without its half of the fix.

**Cost:** one allocation of 8 bytes for each message. The leaders still send the repeated appends during the stall.
