# A slow gateway dropped pages as blocked after `unblock`

**Found by** a model checking a history of requests. With the coordinator's responses 1.2 s late, 17 of 108 ingests after `unblock` got HTTP 200 and were skipped as `blocked`.

**Cause.** A gateway trusted its list for 2 s from a local time that it took after the snapshot's timestamp had arrived. The delay extended the lease beyond the 2 s that `unblock` waited.

**Fix.** The cached list only selects candidates. A request holds the versions that it matches, up to 256 KiB, and skips those that a list read afterwards also matches. If that read fails or takes 2 s, the request stores them, and the observer applies the blocks. Taking the local time earlier would have left the guarantee dependent on the rates of two clocks.

**Test.** `TestIngestSkipsOnlyByCurrentBlockList`.

**Cost.** A timestamp and a read for each request that has a blocked page, and for each further 256 KiB of such pages.
