# Later pages of `--per-domain` through redirects timed out

**Found by** a model testing the fixes of the inlink filters.

**Symptom.** With 150 redirects of 600 links each, the third page of 10,000 links got 504.

**Cause.** Each new domain of a page took one scan of each earlier list of over 512 links.

**Fix.** A list is read whole if it has up to four times the links of a page.

**Tests.** `TestLargePageOfRedirectedLinksNeedsNoScanForEachDomain`.

**Cost.** Each longer list still takes one scan for each domain, so a tree with dozens of lists of over 40,000 links needs a smaller `limit`.
