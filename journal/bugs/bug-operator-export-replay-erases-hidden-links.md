# Ingesting an export during a block erased the hidden links

**Found by** a model reading the code, and reproduced by one testing the operator's tools. After `block`, `export`, an ingest of `pages.jsonl` and `unblock`, a link stayed gone, and a replay of the original record did not bring it back.

**Cause.** An exported page has its fetch time and not its hidden links. Ties compare links one by one, so the shorter list wins whenever a hidden link sorts before a visible one.

**Fix.** A version that equals the stored one without some of its hidden links is a replay, and is not written.

That left [the same loss after `unblock`](bug-export-replay-after-unblock-drops-links.md).

**Test.** `TestExportedPageDoesNotReplaceHiddenLinks`.

**Cost.** Two more decodings when a version wins a tie against a page with hidden links.
