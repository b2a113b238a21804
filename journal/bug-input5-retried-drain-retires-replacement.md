# A retried `drain` retired the store's replacement

**Who found it:** a model testing [the first fix](bug-drain-follows-name-to-replacement.md).

**How it showed:** the store and the gateway failed during a drain. Once both were back, the command drained the empty replacement, and exited with 0.

**Cause:** each retry sent the name again.

**Fix:** the command resolves the name once, and sends the ID.

**Test:** `TestDrainRepeatsItsRequestWithTheStoreID`.

**Cost:** one status request. Refusals name the store by its ID.
