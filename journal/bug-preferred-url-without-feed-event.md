# A change of `preferred_url` gave no feed event

**Symptom.** A member of a cluster gained `noindex` or declared another canonical URL, with the same content hash. `duplicates` then named another preferred URL, but the feed had no `cluster` event, so a consumer kept showing the old page.

**Cause.** The feed follows the writes to the member table, and the preferred URL is [computed from the pages](preferred-url.md). It also omitted a member that left and rejoined within one batch, possibly with other declarations.

| Option | Drawback |
|---|---|
| Scan the changed pages too | Transfers every changed page, and in the order of URLs, not of clusters. |
| A marker in one row of the cluster | Pages of one cluster would conflict. |
| A tombstone in another column of the member's row | Chosen. One write, only for such a change, which garbage collection removes. |

**Fix.** The observer writes that tombstone, and each `cluster` event has `preferred_url`. For clusters of one page, a batch of 2,048 takes one read of page headers. The cost was not measured.

**Test.** `TestFeedReportsEachChangeOfThePreferredURL`.
