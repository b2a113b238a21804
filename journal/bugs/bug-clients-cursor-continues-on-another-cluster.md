# A cursor continued on another cluster

**Found by** a model testing the clients.

**How it showed.** A listing began on one cluster, and ended on a restored copy with status 200 and 60 of 100 links.

**Cause.** That of [the feed](bug-known-feed-continues-on-another-cluster.md).

**Fix.** Every cursor contains the `index_id`, which must be equal.

**Test.** `TestRequestDoesNotContinueOnAnotherCluster`.

**Cost.** A cursor is 8 bytes longer, and those of 997f42e are refused.
