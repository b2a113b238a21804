# An initial load drops a restored record that shares a batch with the revoked one

**Who found it:** a model testing page versions.

**How it showed:** a load of an export and its crawl left a reverted and blocked page deleted. A plain ingest restored it.

**Cause:** only the winner of each batch became a candidate, so the digest of the tombstone matched none.

**Fix:** the live pages and redirects that lose in a batch are candidates too. Only the derivation searches for the erased version.

**Cost:** a request holds one version of a cell, so a batch with N versions of a URL takes N imports, 1,024 at a time. The stores hold those versions as they do the losers of other batches. In one run each, 30,000 versions of one URL took 2.6 s instead of 1.1 s, and 200,000 skewed ones 1.9 s as before.

A first limit of 16 imports failed: those loads took over 60 s and 7.7 s, because a store waits 25 ms for further imports.

**Test:** `TestInitialLoadFindsErasedVersionInAnotherBatch`, `TestInitialLoadImportsVersionsOfOnePageConcurrently`.
