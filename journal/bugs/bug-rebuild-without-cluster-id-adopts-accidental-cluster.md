# A rebuild without a cluster ID adopted the wrong cluster

**Who found it:** a model testing the [earlier fix](bug-raft-rebuild-adopts-accidental-empty-cluster.md).

**How it showed:** empty coordinators and stores formed a cluster while all former stores were down. A rebuild without `--rebuild-cluster-id` adopted it, and served an empty index. It also adopted a cluster that had been replaced on purpose, if only the stores of that one ran.

**Cause:** the rebuild took the absence of other clusters' reports as evidence that none exists.

**Why no rule can select a cluster:** let cluster B form at the addresses of A while every node of A is stopped. No node of B has a trace of A, so B holds the same bytes as a first cluster would. A rebuild that adopts a first cluster by its reports therefore adopts B too. The data does not tell them apart, since a crawler ingests into B. Nor does the store count, which can be equal, or the restart record, which a reboot deletes.

**Fix:** a rebuild admits no store without `--rebuild-cluster-id`. Its log and `status` list each running cluster with its ID and stores. The coordinators continue when they restart with the flag, so the refusal loses nothing. `up` already passed the ID, and `clustertest` now does.

A refusal at the start was rejected: only the running group can list the IDs, and a coordinator that still has the flags of a finished rebuild must start.

**Tests:** `TestRebuildAdoptsNoAccidentalClusterWithoutEvidence`, `TestRebuildAdoptsNoReplacedClusterWithoutEvidence` and `TestRebuildWithoutClusterIDNamesIDAndContinuesWithIt` failed without the fix.

**Cost:** a rebuild by the manual of v0.4.0 waits until the operator adds the flag.
