# The `unchanged` count of an ingest depended on clocks

**Found by** a model reading the code, and shown by a test that steps the oracle's clock. After a lost response, a page that the request had written was counted as `unchanged`, or a replay as written.

**Cause.** A retry finds its value stored either way. `SetIfNewer` told the two apart by estimating the start of the call on the oracle's clock, which jumps at a failover and can stand still.

**Fix.** The call takes a timestamp before its first request, and compares the cell's with that. An identical value that another client writes during the same call, with the response lost, still counted as written for both, until [each write got an outcome record](bug-two-clients-count-one-write.md).

**Test.** `TestLostResponseIsToldFromAReplayWithAnyOracleClock`.

**Cost,** not measured. One round trip to the oracle before each batch of an ingest, which concurrent calls share.
