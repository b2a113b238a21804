# A Parquet file of over 32,767 row groups failed without advice

**Found by** a model reading the code.

**How it showed.** The export of a file over about 256 GiB would fail with the library's error. It does not end early or look complete.

**Cause.** The format numbers row groups with 16 bits, and the library enforces that.

**Fix.** The error names `--partition`, and the manual has the limit. Larger row groups would only move it, and a gateway holds eight for each file in memory.

**Test.** `TestFileWithTooManyRowGroupsFailsWithAdvice`.

**Cost.** None.
