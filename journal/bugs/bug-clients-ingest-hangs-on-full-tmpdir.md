# `ingest` deadlocked when `TMPDIR` was full

**Found** by a model testing the clients. It stopped after about 70 of 300 files with revisits.

**Cause.** A file whose handler failed kept its undelivered batches' part of the shared budget. The failure of the revisit table could also abort the load before other files' last batch was sent.

**Fix.** A failed call returns its part. Files whose revisits are lost are reported as unreadable, and the load goes on.

**Test.** `TestFailedCallReturnsItsPartOfTheBudget`, `TestLoadContinuesWithoutTemporaryDirectory`.

**Cost.** None.
