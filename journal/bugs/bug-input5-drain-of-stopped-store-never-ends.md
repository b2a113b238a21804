# The drain of a stopped store waited for its replacement

**Who found it:** a model testing [the first fix](bug-drain-follows-name-to-replacement.md).

**How it showed:** `drain` of a suspect store did not end after an empty namesake had replaced it.

**Cause:** the ID was taken only in the state `draining`.

**Fix:** it is taken in every state; at first [not in `lost`](bug-late4-drain-of-lost-store-follows-name.md).

**Test:** `TestDrainEndsOnceNamesakeHasReplacedItsStore`.

**Cost:** none.
