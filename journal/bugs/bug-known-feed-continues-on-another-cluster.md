# A feed continued on another cluster

**Found by** a model testing the known limits.

**How it showed.** Cluster B was restored from a backup of A while A still served. When B took over the endpoint, `watch` went on with A's checkpoint, and its events summed to 200 links in an index of 150.

**Cause.** A foreign timestamp was recognized only by being below `index_id`. Everything that A allocates after the restore is above it. Snapshots, exports and backups had the same comparison.

**Fix.** Answers and feed lines have `index_id`, and requests accept it and compare for equality. `watch`, `export` and `backup` send it once they have begun.

That alone leaves a program unsafe that stores only its checkpoint, as the earlier manual said. So the fresh snapshots of feeds, exports and backups have a 16-bit hash of the ID in their counter, in a quarter of its range that the oracle never allocates. The gateway advances the oracle past such a timestamp before it reads there.

Rejected without building them:

- A longer checkpoint: programs store it as a 64-bit integer.
- Requiring `index_id` with `since`: it breaks those programs.
- Tags on the snapshots of default queries: they are stable timestamps. Rounding one up waits for the next round, and rounding it down hides the last commit. A bare `snapshot` of a query is therefore still recognized only if it precedes the index.

**Test.** `TestRequestDoesNotContinueOnAnotherCluster`, `TestOracleAllocatesNoTaggedTimestamp`, `TestTaggedTimestampsAreNeverAllocated`.

**Cost.** A batch of a feed, an export and a pass of a backup each start 1 ms and two calls to the coordinator later. One pair of indexes in 65,536 has the same tag, and only `index_id` tells those apart.
