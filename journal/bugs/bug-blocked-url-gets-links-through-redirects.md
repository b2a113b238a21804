# A blocked URL had links and anchors with `--follow-redirects`

**Found by** a model reviewing blocks. After a block, `count` and `inlinks` with `--follow-redirects` still gave the blocked URL the links to the pages that redirect to it.

**Cause.** Those links and redirects belong to URLs that the block does not match, so they stay indexed, and the query joined them without regard to blocks.

**Fix.** The query reads the block list at its snapshot, and follows no redirect to a blocked URL. `redirects` still lists them. Rewriting the redirecting pages instead would need a new stored form and another sweep, and would lose `redirect_to`, which a block is documented to keep.

**Test.** `TestBlockedURLGetsNoLinksThroughRedirects`.

**Cost.** One more read for such a query on a URL that has redirects, in a shard that it usually reads already.
