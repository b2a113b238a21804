# Lone surrogates in `html` merged distinct links

**Found by** a model testing the clients.

**Symptom.** A Python crawler sent a Latin-1 page with links to `/caf\udce9` and `/caf\udce8`. It got one link, to `/caf%EF%BF%BD`, and both pages had the count 0.

**Cause.** [The fix for URL fields](bug-api-surrogate-escapes-merge-pages.md) did not cover `html`, where each lone surrogate became U+FFFD. Texts that differed only in such bytes also had one content hash.

**Fix.** In `html`, `\udc80` to `\udcff` become their bytes. Links, `base`, canonical links and refreshes percent-encode them, and the hash includes them. Anchors still show U+FFFD. So does any other lone surrogate, and an invalid byte in a WARC body, as in a browser.

**Cost.** Such a page has a new content hash, so it leaves the cluster of its copies until those are ingested again.

**Test.** `TestLoneSurrogatesInHTMLStandForBytes`.
