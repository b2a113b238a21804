# A retried `drain` retired the store's replacement

**Who found it:** a model testing [the first fix](bug-drain-follows-name-to-replacement.md).

**How it showed:** the store and the gateway failed during a drain. Once both were back, the command drained the empty replacement, and exited with 0.

**Cause:** each retry sent the name again.

**Fix:** the command resolves the name once, by a dry run, and sends the ID. A first version read `/v1/status`, which waits 2 s for a paused store's shards. That store was then suspect, and the drain of another was refused.

**Test:** `TestDrainRepeatsItsRequestWithTheStoreID`.

**Cost:** one more request. Refusals name the store by its ID.
