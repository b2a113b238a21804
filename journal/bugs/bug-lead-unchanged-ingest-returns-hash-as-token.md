# An unchanged ingest returns a hash as its token

**Who found it:** a model following leads from the code.

**How it showed:** after an initial load, ingesting the same file gave a `commit_timestamp` at which reads got 410.

**Cause:** a loaded cell keeps its hash as its timestamp, and an unchanged record reported that.

**Fix:** the result is raised to the start of the history, which is the load's timestamp. That needs no stored change, so it covers loads of v0.4.0.

**Test:** `TestUnchangedIngestAfterInitialLoadReturnsAReadableToken`.

**Cost:** none.
