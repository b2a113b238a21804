# A revisit of a payload of another type was lost from a pipe

**Found** by a model that tried the faults that other crawl tools have reported in public. The same records gave a page from a file, and `incomplete_fetch` from a pipe or an upload.

**Cause.** The spool of a stream dropped every body whose declared type was not HTML.

**Fix.** It drops only binary bodies, which keep their own type in a revisit. Originals from files are reduced by the same function, so the two agree.

**Test.** `TestStreamKeepsTextOfAnyTypeForRevisits`.

**Cost.** The spool also holds scripts, styles and JSON.
