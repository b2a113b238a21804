# A streamed ZIP file was rejected after a bzip2 entry

**Found** by a model that tested the fixes of crawl input. No release had this.

**Cause.** The checksum that confirms an entry's size was computed on its compressed bytes.

**Fix.** bzip2 is decoded for that check. After another method, the rejection names that cause.

**Test.** `TestStreamedWACZIsReadAfterBzip2Entry`.

**Cost.** Such entries are decompressed.
