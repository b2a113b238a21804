# An unclosed `svg` in a very deep page adds a link

**Found by** a model testing [the limit of the stack of open elements](bug-large-page-with-svg-times-out-ingest.md), which caused it. v0.4.0 is right for this page.

**Symptom.** After 40,000 unclosed `font` tags and `<a><svg><use></a>`, a string in a script became a link.

**Cause.** Beyond the limit, the extractor continued without the stack, so the end tag of an ancestor did not end the `svg`. A full stack also evicted its outermost elements, which are those that the end of a page closes.

**Fix.** The stack has a list of its elements for each name and for each class that ends a scope. A search compares the innermost entries of those lists, whatever the depth, and the limit is gone. A count for each name would not suffice: an element that is open but out of scope would still cost a whole search. A full stack keeps its 64 outermost elements, and evicts those with a repeated name first.

**Tests.** `TestEndTagOfAncestorEndsSVGAfterManyUnclosedTags` and `TestEndTagOfOuterAncestorEndsSVGAfterEviction` fail without the fix. `TestIndexesHaveExactlyTheOpenElements` compares the lists with the stack. They replace the test that required the limit.

**Cost.** One `ingest` each of a page of 55 MiB, on a loaded machine, against a timeout of 2 minutes:

| Page | With the limit | Now |
|---|---|---|
| Unmatched end tags at depth 510 | 2.1 s | 2.7 s |
| 32 formatting elements that each paragraph reopens, the slowest of 13 patterns | 3.2 s | 23 s |
| Unmatched end tags of blocks, which the limit never covered | 20 s | 20 s |

**Still open,** under the same name. The stack has 512 elements. A page that nests deeper, and then closes an evicted element around an unclosed `svg`, leaves the `svg` open. `TestEndTagOfEvictedAncestorEndsSVG` is expected to fail. An unbounded stack was rejected without being built: at about 100 bytes an element, one page could take 2 GB.

**Closed** in v0.6.0 by [the library's tree](../decisions/html-tree-from-library.md).
