# Prune removes the base of a copied increment

**Who found it:** a model reading the code.

**How it showed:** an increment was copied with `cp` out of the root. Prune removed the original with its record, and then the base.

**Cause:** a copy by another program writes no record.

**Why it stays open:** the pruned directories are identical to those in which no copy was made. Only a prune that never removes a base would be safe. The same holds for an [earlier copy of a base](bug-prune-removes-earlier-copy-of-lost-base.md).

**Test:** `TestPruneKeepsBaseOfCopiedIncrement`, expected to fail.
