# The drain of a lost store followed its name to the replacement

**Who found it:** a model testing [the earlier fix](bug-input5-drain-of-stopped-store-never-ends.md).

**How it showed:** after `declare-lost`, a `drain` of the same name did not end once an empty namesake had started, and its retry retired that store.

**Cause:** the resolution of the name ignored lost stores.

**Fix:** it ignores them only if several stores have the name.

**Test:** `TestDrainEndsOnceNamesakeHasReplacedItsStore/lost`.

**Cost:** none.
