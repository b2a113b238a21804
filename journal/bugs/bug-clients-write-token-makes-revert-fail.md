# One ingested record makes `revert` fail

**Who found it:** a model testing the clients.

**How it showed:** a page with the greatest `revert_generation` failed every revert with 500.

**Cause:** the next generation was invalid.

**Fix:** at that limit the revocation moves to the next microsecond, with generation 0. Input keeps its range, so exports still load.

**Test:** `TestRevertRevokesVersionWithGreatestGeneration`.

**Cost:** that page's fetches up to that microsecond are revoked too.
