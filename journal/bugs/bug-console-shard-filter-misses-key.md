# The console's shard filter does not find the shard of a key

**Who found it:** a model trying the console in Chromium.

**How it showed:** `pg:com.example`, the manual's own example, gave "No shard matches".

**Cause:** the filter matched only prefixes of a shard's start key.

**Fix:** a filter of the form `table:row` also matches the shard whose range holds it.

**Test:** `TestShardFilterFindsTheShardThatHoldsAKey`.

**Cost:** none.
