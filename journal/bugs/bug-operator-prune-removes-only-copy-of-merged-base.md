# Prune removes a merged copy whose source was deleted

**Who found it:** a model testing the operator's tools.

**How it showed:** an increment elsewhere was restorable only with that copy as `--base`, and prune removed it.

**Cause:** an inherited record counted only if the copy had the location or the name of its source.

**Fix:** a copy [stays while its source is missing](bug-prune-removes-base-of-unrecorded-increment.md), unless a prune removed that.

**Test:** `TestPruneKeepsMergedCopyThatHasReplacedItsSource`, whose variant with a link leaves the copy at its own location.

**Cost:** that of the linked fix.
