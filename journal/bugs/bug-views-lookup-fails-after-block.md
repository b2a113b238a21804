# A lookup of large pages got 400 after a block

**Found by** a model testing the views. After a block of a link that 1,000 pages of 72 KB shared, a lookup of those pages exceeded the 128 MiB limit of a read, also after `unblock`.

**Cause.** A rewritten page has its two versions as two values, not as a reference. To tell whether it is pending, `GetPageSummaries` read both versions of all such pages in one call.

**Fix.** It compares 16 pages at a time by their first 256 KiB, and longer ones one by one. Equal commit timestamps cannot replace the comparison: a restore gives all cells one timestamp, those of a pending page too.

**Test.** `TestSummariesOfRewrittenPagesAreReadInBoundedParts`.

**Cost.** One sequential read for each 16 such pages, where there was one for all.
