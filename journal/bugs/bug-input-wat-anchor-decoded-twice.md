# Anchors and targets of current WAT files were decoded twice

**Found by** a model testing crawl input.

**Symptom.** The anchor `?id=1&currency=EUR` became `?id=1¤cy=EUR`.

**Cause.** Common Crawl's generator has decoded character references since June 2019. The reader decoded anchors again, even references without a semicolon.

**Fix.** If the warcinfo record names such a build, nothing is decoded. Otherwise only complete references are. The reader adds that fact to each record's header, so it also reaches a gateway or a revisit.

**Tests.** `TestWATReferencesAreDecodedOnce`.
