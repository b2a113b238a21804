# After pandas, an exported revision above 2^53 was rejected

**Found by** a model testing the clients.

**Symptom.** With the manual's precautions, pandas 3.1 rewrote the revision 1700000000123456789 as `1.7e+18` if another line had none. `ingest` rejected the line and exited with 1, although `revision_digits` was intact.

**Cause.** `read_json` converts a column with missing values to floating point. With either `dtype_backend`, or the type `Int64`, the value is still rounded, and the line is rejected too.

**Verdict.** The rejection is right. As [for jq](bug-api-jq-rounds-revision.md), using the string would silently undo a program's `revision + 1`. The manual lacked a precaution, and now has one: a frame that is built from `json.loads` with `dtype=object` kept the revisions, and was ingested.

**Test.** `TestExportedRevisionIsRejectedOnlyIfItWasRounded` covers the rejection. No test runs pandas.
