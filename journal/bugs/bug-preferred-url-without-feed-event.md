# A change of `preferred_url` gave no feed event

**Symptom.** A member of a cluster gained `noindex` or declared another canonical URL, with the same content hash. `duplicates` then named another preferred URL, but the feed had no `cluster` event, so a consumer kept showing the old page.

**Cause.** The feed follows the writes to the member table, and the preferred URL is [computed from the pages](../decisions/preferred-url.md). It also omitted a member that left and rejoined within one batch, possibly with other declarations.

| Option | Drawback |
|---|---|
| Scan the changed pages too | Transfers every changed page, and in the order of URLs, not of clusters. |
| A marker in one row of the cluster | Pages of one cluster would conflict. |
| A tombstone in another column of the member's row | Chosen. One write, only for such a change, which garbage collection removes. |

**Fix.** The observer writes that tombstone, as does the repair of a malformed page. Each `cluster` event and each exported cluster has `preferred_url`. At first only the events had it, so an export plus the feed differed from a later export, and `TestExportPlusFeedEqualsLaterExportThroughFaults` failed.

**Cost.** One point read for each voting member, in batches of 512. Three alternating runs on a busy machine, with 70,000 pages in 54,308 clusters, all in memory:

| Seconds | Without `preferred_url` | With it |
|---|---|---|
| `clusters.jsonl` | 0.25, 0.33, 0.25 | 0.96, 0.74, 0.95 |
| The whole export | 1.95, 1.65, 2.40 | 1.83, 1.56, 2.47 |

The reads are random, so they will cost more with data far above memory. That and the cost to the feed were not measured. Storing the declarations in the member's cell would remove the reads and the tombstone, but needs an upgrade of the schema.

**Tests.** `TestFeedReportsEachChangeOfThePreferredURL`, `TestChangesReportTheClusterOfARepairedPage`.
