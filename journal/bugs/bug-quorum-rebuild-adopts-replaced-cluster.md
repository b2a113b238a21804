# A rebuild adopted a cluster that had been replaced on purpose

**Found by** a model testing the fixes of the coordinators.

**Symptom.** The stores of a former cluster kept restarting. A later rebuild took that cluster over, and rejected the stores with the confirmed data.

**Cause.** The fix for accidental clusters took every displacement for an accident. A deliberate replacement leaves the same evidence.

**Fix.** If the displacing cluster also has the expected number of stores, the rebuild waits for `--rebuild-cluster-id`. It still adopts the former cluster if exactly that one has the expected number running, so some current stores must be down. The manual has the operator start all stores.

**Tests.** `TestRebuildChoosesNeitherOfTwoClustersWithExpectedStoreCount`. It replaces the case with two empty stores of `TestRebuildTakesOverClusterThatAnotherHasDisplaced`, which asserted the unsafe choice.
