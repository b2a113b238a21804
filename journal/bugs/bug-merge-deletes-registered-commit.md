# A restored sole voter of a merged shard committed again

**Who found it:** a model reading the [commit registry](../decisions/commit-registry.md), as a lead. It was reproduced in a test, and not on real processes.

**How it showed:** a store was copied with its restart record while it was a shard's only voter. The shard moved away and was merged. On the copy, the store elected itself and acknowledged a prewrite that was sent to it directly, as by a client with an outdated shard map.

**Cause:** the coordinators deleted a shard's registered position at its merge, and a shard without one admits any registration.

**Fix:** a merge drops only the holders. The position stays, so the store's first commit is refused, and it exits.

**Test:** `TestRestoredSoleVoterOfMergedShardCommitsNothing`.

**Cost:** the coordinators keep five integers for each shard that was ever merged away.
