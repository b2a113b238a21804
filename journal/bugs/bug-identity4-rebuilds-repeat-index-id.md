# Two rebuilds gave different histories one `index_id`

**Who found it:** a model testing rollbacks of `up`.

**How it showed:** `up` was rolled back twice to one copy, within 10 s of it. The second history had the `index_id` of the first, without its 100 pages.

**Cause:** the history started at the successor of the stores' timestamp limit, which is a multiple of 5 s and ahead of the clock.

**Fix:** a rebuild starts up to 256 ms later, at one of 2^25 timestamps chosen at random.

**Test:** `TestTwoRebuildsFromOneCopyStartDifferentHistories`.

**Cost:** the rebuilt oracle is up to 256 ms further ahead of its clock.
