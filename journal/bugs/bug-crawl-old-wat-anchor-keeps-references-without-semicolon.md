# Anchors of older WAT files kept references without a semicolon

**Found by** a model testing the fixes of the crawl readers.

**Symptom.** `&copy 2015` stayed in the anchor, where the WARC of the page gives `© 2015`.

**Cause.** The fix of anchors that were decoded twice applied the rule for attributes to text.

**Fix.** Text of a generator that does not decode is decoded as HTML text.

**Tests.** `TestWATReferencesAreDecodedOnce`, which had asserted the wrong text.
