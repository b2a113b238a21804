# One length above the record limit lost the rest of a plain file

**Found by** a model testing the fixes of the crawl readers.

**Symptom.** 3 of 200 pages were committed, although a digest showed the true end of the record.

**Cause.** The reader kept only the start of a block past the limit, so it could not search for that end, and it skips all records within a declared length.

**Fix.** It buffers such a block up to the limit, and searches it if it contains a version line.

**Tests.** `TestLengthAboveRecordLimitLosesNoRecordIfDigestShowsItsEnd`.

**Cost.** A download past the limit briefly takes as much memory as the largest record.
