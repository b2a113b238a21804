# A new store at the address of one that was down declared it lost

**Found by** a model reading the code, and reproduced by one testing the operator's procedures. With one other disk rolled back, 50 of 50 confirmed pages were lost.

**Cause.** An equal address marked the older store as lost, whatever its name. Replicas without a proof then recovered without it.

**Fix.** Only an equal name does that, and not a default name, which is the address. `recover-shards` checks the ID of each store that answers, since two records can now share an address.

**Tests.** `TestStoreWhoseAddressIsTakenIsNotLost` and `TestStoreWithoutNameDoesNotMarkFormerHolderOfItsAddressAsLost`.

**Cost.** The predecessor of a store without `--name` stays in `status` until its ID is declared lost. Its replicas are [rebuilt at once](bug-members-replaced-store-not-marked-lost.md).
