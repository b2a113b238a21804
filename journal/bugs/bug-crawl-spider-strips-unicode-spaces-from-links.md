# The spider removed Unicode spaces from links

**Found by** a model testing the fixes of the crawl readers.

**Symptom.** For `/guide&nbsp;` it fetched `/guide`, so the target stayed absent.

**Cause.** `str.strip` removes more than the whitespace of HTML.

**Fix.** `strip_html5_whitespace`.

**Tests.** `test_target_is_requested_without_new_escapes`.
