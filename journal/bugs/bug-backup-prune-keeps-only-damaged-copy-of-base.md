# Prune keeps only the damaged copy of a base

**Who found it:** a model testing backups.

**How it showed:** an increment in another directory had a merged copy as its base. That copy was damaged. Prune kept it, and removed the intact chain from which it was merged.

**Cause:** prune decided on directories, and took one copy of a backup for as good as another without reading it. Several earlier losses had the same cause.

**Fix:** one rule for all copies. While one stays, another is removed only if the one that stays opens, has intact files along its chain, and cannot be another path to the same files. The rule is checked again under the lock, before the first deletion.

**Failed attempts:** keeping all copies of each needed backup is simpler, but never frees space: the source of each merged base needs the previous merged base. That was rejected on paper.

**Test:** `TestPruneKeepsIntactCopyOfNeededBase`, `TestDailyMergeAndPruneFreesSpace`, and the model `TestPruneKeepsRestorableBackupsAfterRandomOperations`. Of 1,000 seeds, 44 fail without the fixes, and none with them. The first 120 run by default, of which 7 fail without them. Half of the seeds copy and move backups, and exempt [two cases without a record](bug-prune-removes-base-of-copied-increment.md). An earlier model without final prunes found nothing in 120 seeds.

**Cost:** prune reads a kept base once more, when it removes a copy of it. Equal copies stay together, and a damaged backup keeps its intact copies until it is deleted.
