# A repair left a damaged size in the ranked clusters

**How it showed.** In the simulation's scenario `repair`, `verify --repair` succeeded, and a later `verify` found an outdated row of the ranked clusters. `top clusters` would have shown that size until the cluster changed again.

**Cause.** The second stage copies a cluster's size whenever an update of it is queued, and `verify` excuses a ranked size while one is. A run had read the damaged size, and committed after the repair's last verification. It consumed the update, and the correction of the size had queued none.

**Fix.** The transaction that corrects a size also queues an update of that cluster.

**Test.** `TestRankedClusterSizeFollowsRepairDespiteRunInProgress` forces that order.
