# During a rebuild, `recover-shards` emptied the shards of a store that was only down

**Found by** a model testing the operator's procedures, with one replica. The command listed the ranges of a store that nobody had declared lost, and replaced them by empty shards.

**Cause.** The rebuilt group did not know that store, and a range that no store had reported counted as lost.

**Fix.** The group [learns the directory from the stores](bug-operator-status-omits-store-after-rebuild.md), so every store must answer or be declared lost. The command also refuses if a store remembers one that the group lacks, or if no store is declared lost at all. A range without a descriptor bars every lost store, since any may hold it.

**Test.** `TestRecoveryDuringRebuildNeedsEveryStoreDeclaredLost`.

**Cost.** None. Stores that have never run this release under their former coordinators remember no directory.
