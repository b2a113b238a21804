# A cut metadata record let a download forge pages

**Found** by a model that tested the fixes of crawl input. A plain WARC file was cut in a metadata record and followed by another file. A record in a later download deleted another site's page, with no rejection.

**Cause.** Only responses and resources were checked for ending inside another record. Other types were assumed too short to reach a later payload, but Heritrix lists all outlinks in its metadata.

**Fix.** The check applies to every type.

**Test.** `TestCutRecordOfAnyTypeForgesNoPage`.

**Cost.** In uncompressed input, a revisit or another record without a usable digest is rejected if a site has put a complete WARC header of a longer record into it.
