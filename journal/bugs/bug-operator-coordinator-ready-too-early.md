# A replaced coordinator was ready before the old member was removed

**Found by** a model testing the operator's procedures. Replacing the coordinators in turn, each once the last was ready, left no leader for good.

**Cause.** The replacement was ready at its promotion, and the old member was removed 500 ms later. Until then the group needed three of four voters. `status` listed addresses, and so hid the fourth.

**Fix.** The old member is [removed before the promotion](bug-replica-failed-replacement-loses-quorum.md). A coordinator is also not ready while there are more voters than addresses in the longest list of a running peer; its own list alone would stall a resize. `status` lists a voter that has no address as `down`.

**Tests.** `TestCoordinatorCanBeWipedOnceLastReplacementIsReady` and `TestStatusListsVotersWithoutAddress`.

**Cost.** `status` has an additional row during a replacement.
