# Rebuilt coordinators admit a replaced store beside its namesake

**Who found it:** a model reading the recovery code.

**How it showed:** in a test, a replaced store returned during or after a rebuild, and ran beside its replacement. Without the rebuild it exits.

**Cause:** the mark that it was replaced was in the lost directory, and `registerStore` checks no name of a store that is unknown and not empty.

**Fix:** refusing whichever store reports second could refuse the replacement, which has the current replicas. So a store's record now has a version of its name, which each replacement raises, and which the stores keep with the rest of the directory. Once a rebuild has ended, a store is marked as lost if a running one has its name with a greater version. During the rebuild both are surveyed, since either may hold commits.

**Test:** `TestRebuiltCoordinatorsRefuseReplacedStore`.
