# Rebuilt coordinators admit a replaced store beside its namesake

**Who found it:** a model reading the recovery code.

**How it showed:** in a test, a replaced store returned during or after a rebuild, and ran beside its replacement. Without the rebuild it exits.

**Cause:** the mark that it was replaced was in the lost directory, and `registerStore` checks no name of a store that is unknown and not empty.

**Not fixed.** Refusing whichever namesake reports second could refuse the replacement, which has the current replicas. A complete fix would store on the replacement's disk which store it replaced, which changes the format. No code was tried.

**Test:** `TestRebuiltCoordinatorsRefuseReplacedStore`, marked as expected to fail.
