# A chunked upload got a reset connection instead of its rejection

**Found** by a model that tested the fixes of crawl input. When the rest of an upload was rejected, a client that sends everything before it reads saw a reset. No release had this.

**Cause.** The gateway read the rejected rest only if the request had a `Content-Length`.

**Fix.** It reads the rest of any body. Without a length it stops after a minute, since the client of an endless stream must learn that it is no longer ingested.

**Test.** `TestUploadWhoseRestIsRejectedGetsItsResponse`.

**Cost.** Such a stream gets its response a minute later. A chunked upload whose rest takes longer can still see a reset.
