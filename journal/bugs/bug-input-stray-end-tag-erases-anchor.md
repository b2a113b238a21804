# A stray end tag inside a link erased its anchor

**Found by** a model testing crawl input.

**Symptom.** `<a href></p><h3>Travel guide</h3><p></a>` had no anchor.

**Cause.** Any block end tag without a start tag inside the link closed the link.

**Fix.** The extractor keeps the open blocks. It ignores the end tag of one that is not open. The end of an enclosing block closes a link only if that has text or the block is a table cell, which gives the text of the first copy that an HTML5 parser makes. `image` counts as `img`.

**Tests.** `TestAnchorOfBrokenMarkup`.
