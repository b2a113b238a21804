# A coordinator that has never led forwards to no store

**Who found it:** a model testing elections and cut links.

**How it showed:** a gateway that reached only a follower coordinator found all stores unreachable.

**Cause:** a node forwards only to members, and a coordinator listed the stores only in a term that it led.

**Fix:** a coordinator's replica updates the list whenever it loads or applies a newer directory.

**Test:** `TestFollowerCoordinatorForwardsToStores`.

**Cost:** one comparison of versions for each batch of entries.
