# A removed block prevents an initial load

**Who found it:** a model following leads from the code.

**How it showed:** after `block` and `unblock`, an empty cluster refused the load as not empty.

**Cause:** the block list leaves its version and fence cells, which counted as data.

**Fix:** an import names the rows that are no data, and the shards skip them. An existing block still refuses it.

**Test:** `TestOnlyAnExistingBlockPreventsAnImport`.

**Cost:** none. Stores of v0.4.0 still refuse.
