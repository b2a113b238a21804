# A replaced store looked healthy, and the next replacement ended the quorum

**Found by** a model testing the fixes of membership. `status` showed three replicas and no `lost` store, which was the runbook's condition for the next change. 997f42e did not have the bug.

**Causes.** During a rebuild, an empty store could register before the record of its namesake was restored. And since [an equal address no longer marks a store as lost](bug-operator-address-reuse-declares-store-lost.md), a store without `--name` that was started empty replaced nothing.

**Fix.** A record that is restored after its empty namesake is marked as lost. A store whose address another has taken counts as dead at once, and `status` shows it as `lost` while it has replicas. It is not marked, so no recovery goes on without it. Refusing empty stores until the rebuild ends was rejected, since the rebuild may wait for the store that they replace.

**Tests.** `TestNamesakeReplacesStoreThatRebuildRestoresLater` and `TestReplicasAreRebuiltOnceAddressOfTheirStoreIsTaken`.

**Cost.** An empty store waits for the first 2 s of a rebuilding leader's term. A store that is down loses its replicas as soon as another takes its address.
