# After a failover, queries with a lower bound needed the coordinators

**Who found it:** a model testing the last fixes.

**How it showed:** after a rolling restart of the coordinators and the loss of their quorum, queries with an earlier `min_snapshot` or `indexed_through` got 504, although the gateway had just verified both. Default queries got 200.

**Cause:** the [check of lower bounds](bug-identity4-indexed-through-accepts-lost-commit.md) knew only the last epoch, and kept no result.

**Fix:** the client caches up to 16,384 untagged timestamps that the coordinators have accepted, until it learns of another epoch. A rollback always begins one. Checkpoints are not cached, since their check must be exact.

**Tests:** `TestVerifiedLowerBoundNeedsNoCoordinator`, `TestVerifiedLowerBoundIsRefusedAfterRollback`.

**Cost:** a gateway that outlives a rollback accepts a cached timestamp until it reaches the coordinators again, as it does those of its last epoch.

**Still open,** as `lower-bound-needs-coordinators` (`TestUnverifiedLowerBoundNeedsNoCoordinator`): the first use of such a bound in each epoch, and each use of a checkpoint, needs the call. The gateway would need the list of closed epochs. That was not built, for lack of time to test it.

**Rejected attempt:** accepting the bound if the coordinators do not answer in 1 s. The tests of rollbacks and lower bounds passed, but it accepts any lost `commit_timestamp` while there is no leader, so it replaces a timeout with a wrong answer.
