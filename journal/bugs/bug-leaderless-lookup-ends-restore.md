# A restore exits during an election of the coordinators

**Who found it:** the simulation's scenario `restore`, in 2 of 200 seeds.

**How it showed:** `restore` exited with "coordinator is not the leader (HTTP 500)" instead of retrying.

**Cause:** `Router.Refresh` asks each coordinator once, and returned the last gRPC error, which is not transient for the gateway. `ListStores`, which the progress of a restore needs, passed it on. So did `CompareReplicas`, for `verify --replicas`.

**Fix:** that error is now an `ErrUnavailable`, so the gateway answers 503.

**Test:** `TestLookupWithoutCoordinatorLeaderIsTransient`.

**Cost:** none.
