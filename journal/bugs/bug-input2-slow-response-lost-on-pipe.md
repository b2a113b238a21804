# A slow fetch was skipped on a pipe

**Found** by a model that tested the fixes of crawl input. A response dated 70 s after its GET became `request_missing` when the pairing window filled. No release had this bug.

**Cause.** A request over a minute old was only a candidate, which was ignored even if no later request came.

**Fix.** If the latest pair had its request first, such a GET counts.

**Test.** `TestSlowResponseKeepsItsRequestWhenWindowFills` in `crawl/input`.

**Cost.** None.
