# A refresh in nested `noscript` elements counted as a redirect

**Found** by a model testing input, as a lead.

**Cause.** The first end tag ended all of them.

**Fix.** Their depth is counted for refreshes. Visible text keeps its rule, so that no content hash changes.

**Test.** `TestRefresh`.

**Cost.** None.
