# A replaced memory test no longer held the bound on concurrent expansions

**Who found it:** a model testing the last fixes.

**How it showed:** with 100 expansion slots, the old test failed and its replacement passed.

**Cause:** the replacement measures the heap once, after all requests have blocked.

**Fix:** a second test counts the expansions in progress.

**Test:** `TestExpansionsInProgressAreBounded`.

**Cost:** none.
