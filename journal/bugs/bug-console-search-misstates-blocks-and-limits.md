# Search misstated blocks, limits and shares

**Found by** a model trying the console.

**Symptom.** For a blocked domain, Referrers and Anchors said that nobody links to it. A blocked home page was "Also indexed". "Anchors 32" was the limit, 311 of 312 was "100%", the domain's referrers had no label, and the target of a redirect had "no inlinks".

**Cause.** Those texts ignored the blocks, the limit and the redirects.

**Fix.** Each now names them.

**Tests.** `TestConsoleSearchExplainsBlocksAndLimits`.
