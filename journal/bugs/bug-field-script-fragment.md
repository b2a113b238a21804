# An HTML fragment that a script fetched replaced its page

**Found** by a model that tried the faults that other crawl tools have reported in public. The page lost its links.

**Cause.** The answer to a script was void only if it was not HTML.

**Fix.** A request that asks for a part of a page voids any change. Another request of a script voids HTML that has no document tags. Skipping all of those would lose prefetched pages.

**Test.** `TestRequestsThatInvalidateResponse`, `TestRequestOfScriptInvalidatesResolvedRevisit`.

**Cost.** A whole page that only an `XMLHttpRequest` fetched is skipped. No page of the test corpus is.
