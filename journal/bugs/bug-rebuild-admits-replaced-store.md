# Rebuilt coordinators admit a replaced store beside its namesake

**Who found it:** a model reading the recovery code.

**How it showed:** in a test, a replaced store returned during or after a rebuild, and ran beside its replacement. Without the rebuild it exits.

**Cause:** the mark that it was replaced was in the lost directory, and `registerStore` checks no name of a store that is unknown and not empty.

**Fix:** refusing whichever store reports second could refuse the replacement, which has the current replicas. So a store's record now has a version of its name, which each replacement raises, and which the stores keep with the rest of the directory. Once a rebuild has ended, a store is marked as lost if a running one has its name with a greater version. During the rebuild both are surveyed, since either may hold commits.

**Test:** `TestRebuiltCoordinatorsRefuseReplacedStore`.

**The first fix could stop the wrong store.** After a rebuild, a running store was marked as lost and exited with `is in use at`. Its data stayed intact.

| Cause | Correction |
|---|---|
| A renamed store kept the version of its former name. | It takes the version of a store that has the new name, or else exceeds those of the lost ones. |
| A store that had missed the rename reported the former name's version. | Versions are merged only under one name. |
| A running store overwrote its stored versions with the zeros of the new directory before it had reported them. | Its barriers keep the greater version. |

**Tests:** `TestRebuiltCoordinatorsKeepBothStoresAfterRenameToUsedName`, `TestRebuiltCoordinatorsKeepSuccessorOfLostStore`, `TestBarriersKeepNameVersionUntilRename`.
