# A wrong magic byte in a later gzip member gave a partial page

**Found** as a lead by a model that tested the fixes of crawl input, and reproduced by the test below.

**Cause.** The member counted as other bytes after the body, which are ignored.

**Fix.** Bytes with one right magic byte and the deflate method count as a member, so the body is rejected.

**Test.** `TestEveryMemberOfGzipBodyIsRead` in `crawl/warc`.

**Cost.** Trailing bytes that happen to start that way reject the page.
