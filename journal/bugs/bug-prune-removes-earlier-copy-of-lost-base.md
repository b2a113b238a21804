# Prune removes an earlier copy of a lost base

**Who found it:** the model test of prune.

**How it showed:** a backup was copied with `cp`, and then became the base of an increment in another root. The original was deleted or damaged. Prune removed the copy.

**Cause:** the copy precedes the record, and nothing links it to the original.

**Why it stays open:** the root with the copy is identical to one whose backup has no increment.

**Test:** `TestPruneKeepsEarlierCopyOfLostBase`, expected to fail.
