# A Parquet file of over 32,767 row groups failed without advice

**Found by** a model reading the code.

**How it showed.** The export of a file over about 256 GiB would fail with the library's error. It does not end early or look complete.

**Cause.** The format numbers row groups with 16 bits, and the library enforces that.

**Fix.** The error names `--partition`, and the manual has the limit. Larger row groups would only move it, and a gateway holds eight for each file in memory.

**Test.** `TestFileWithTooManyRowGroupsFailsWithAdvice`.

**Cost.** None.

**Large pages lowered the limit.** Each page of over 2 MiB ended its row group, because the encoder seemed unable to free its buffers. A file of such pages would have failed near 1 GiB. A heap profile showed the real cause: the statistics in the header of the last data page point into its buffer. Without those optional statistics, an encoder keeps 4 MB after pages of 10 MB, against 19 MB, and no row group ends early. The test is `TestLargePagesShareRowGroupWithoutRetainedBuffers`.
