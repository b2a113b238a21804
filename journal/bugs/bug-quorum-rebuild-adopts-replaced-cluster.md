# A rebuild adopted a cluster that had been replaced on purpose

**Found by** a model testing the fixes of the coordinators.

**Symptom.** The stores of a former cluster kept restarting. A later rebuild took that cluster over, and rejected the stores with the confirmed data.

**Cause.** The fix for accidental clusters took every displacement for an accident. A deliberate replacement leaves the same evidence.

**Fix.** A rebuild never chooses between clusters. It waits for `--rebuild-cluster-id`, and lists each cluster with its stores.

The first attempt waited only if both clusters had the expected number of stores. A model testing it stopped one current store, and the former cluster was adopted again (`second-rebuild-adopts-replaced-cluster-while-store-is-down`).

**Tests.** `TestRebuildChoosesNeitherOfTwoClusters`. `TestRebuildTakesOverClusterThatAnotherHasDisplaced` asserted the unsafe choice, and now passes the flag.

**Cost.** After an accidental cluster, the rebuild always needs the flag, as the manual says.
