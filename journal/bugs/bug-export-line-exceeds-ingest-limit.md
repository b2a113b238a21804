# `ingest` rejected a line that `export` had written

**Found by** a model reading the manual, which listed it as a limit.

**How it showed.** A page with megabytes of control characters in anchors, or of backslashes in URLs, exported as a line over 32 MiB.

**Cause.** The limit on a line was below the JSON encoding of the largest valid page, which takes over 50 MiB.

**Fix.** A line may have 56 MiB, and a bulk request 60 MiB. Truncating such pages instead would drop valid links.

Every field of `pages` and `inlinks`, in both formats, was also compared with `page`, for pages of 0 to 3,000 links. None differed.

**Test.** `TestLongestExportedLineCanBeIngested`, `TestExportsHaveEveryFieldOfPagesOfEverySize`.

**Cost.** Each of a gateway's four requests with large records may buffer lines that are 75% longer.
