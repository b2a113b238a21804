# `drain` followed a name to the store's replacement

**Who found it:** a model testing the drain's fix, from the code.

**How it showed:** if an empty namesake replaced the store during the drain, the command never ended. In a new history it would have drained the replacement.

**Cause:** each poll looked the store up by its name.

**Fix:** once the status shows the store as draining, the command uses its ID.

**Test:** `TestDrainEndsOnceNamesakeHasReplacedItsStore`.

**Cost:** none.
