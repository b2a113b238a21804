# An initial load with many revised tombstones never completes

**Who found it:** a model testing page versions.

**How it showed:** with 30,000 such tombstones and a round trip of 6 ms, each attempt of a step timed out, and the cluster stayed closed.

**Cause:** the search for an erased version sent one sequential scan for each page. In the input stage, it passed the whole batch for each page.

**Fix:** the derivation keeps the losers of the current cell, and scans again only if they exceed 4 MiB. The input stage no longer searches.

**Cost:** up to 4 MiB of values for each step.

**Test:** `TestInitialLoadSendsNoScanForEachTombstone`.
