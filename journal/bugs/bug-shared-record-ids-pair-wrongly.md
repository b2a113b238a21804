# Records that shared one ID were paired wrongly

**Found** by a model testing input, as a lead.

**Cause.** A response that came first matched the previous exchange's request, which had the same ID.

**Fix.** One half must name the other, a match with the same URL comes first, and a request that already has a response is only a provisional match.

**Test.** `TestPairing`.

**Cost.** Twice as many keys by ID in the pairing window.
