# `noindex` and `nofollow` were lost beside a directive with a value

**Found** by a model that tried the faults that other crawl tools have reported in public.

**Cause.** A comma-separated item with a colon was skipped whole.

**Fix.** Items are read word by word, and only the value is skipped.

**Test.** `TestNofollowDirectives`.

**Cost.** None.
