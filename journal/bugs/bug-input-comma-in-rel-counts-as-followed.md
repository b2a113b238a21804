# Links with rel="ugc,nofollow" counted as followed

**Found by** a model testing crawl input.

**Symptom.** They raised `followed_external_inlinks`.

**Cause.** `rel` was split only at whitespace.

**Fix.** Commas separate names too, in all formats.

**Tests.** `TestCommaSeparatesRelValues`.
