# `drain` followed a name to the store's replacement

**Who found it:** a model testing the drain's fix, from the code.

**How it showed:** if an empty namesake replaced the store during the drain, the command never ended. In a new history it would have drained the replacement.

**Cause:** each poll looked the store up by its name.

**Fix:** the name is resolved to an ID before the first request. A first fix did that only in the state `draining`, which missed [a store that is down](bug-input5-drain-of-stopped-store-never-ends.md) and [retries](bug-input5-retried-drain-retires-replacement.md).

**Test:** `TestDrainEndsOnceNamesakeHasReplacedItsStore`.

**Cost:** none.
