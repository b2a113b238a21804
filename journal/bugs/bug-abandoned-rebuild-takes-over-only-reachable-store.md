# An abandoned rebuild took over a store that no other could vouch for

**Who found it:** a model fixing [the return of an abandoned rebuild](bug-rebuild4-abandoned-rebuild-supersedes-current-group.md). It was shown in a test, and not on real processes.

**How it showed:** the only store was started with the addresses of an abandoned, unfinished rebuild. That raised its generation, and the current coordinators exited.

**Cause:** an unfinished rebuild may raise its generation above any other. The only evidence against it was a second store that the current group was answering at that moment.

**Fix:** each store keeps in `BARRIERS` the IDs of the unfinished rebuilds that have answered it. A finished group collects them from the heartbeats, and has every store mark them as superseded, in the same write as its first timestamp limit. An unfinished rebuild exits if a heartbeat names it as superseded.

Refusing every store of a later, finished generation was rejected. A new rebuild meets one too, if its first store is an old copy and its clock is behind.

**Tests:** `TestAbandonedRebuildDoesNotTakeOverOnlyReachableStore`, and `TestAbandonedRebuildDoesNotTakeOverLaterStore` for a store that never met the abandoned group.

**Cost:** 16 bytes for each rebuild in `BARRIERS` and in heartbeats.

A group that has never reached a store holds exactly what one holds that was just started with `--rebuild-from`. Starting a store with its addresses is the documented rebuild, and must work.
