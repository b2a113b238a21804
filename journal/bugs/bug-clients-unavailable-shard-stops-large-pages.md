# One unavailable shard stopped large pages on all other shards

**Found by** a model testing the clients. With one of three unreplicated stores killed, about 1,032 of 2,000 pages with 600 links committed on the other two. Each later one got 429 after 10 s, which also ended its request.

**Cause.** Only the watermark of the whole page table released the expansion window, and it cannot be read while a shard is unavailable. Two more triggers had the same effect: a row that waits for an unavailable shard of a view holds the watermark back, and a page whose write gets no answer kept its bytes for 10 s.

**Fix.**

- A page that the watermark has not passed after 1 s is checked by its own row, with `GetRowProgress`. It is released if that row is indexed or blocked, or if its shard does not answer within 2 s. The stores bound blocked rows themselves. A watermark for each shard would not do, since one blocked row holds that back too.
- A live page whose write has had no answer for 1 s does not count until it commits.
- After a refusal the gateway goes on with the body. Ordinary pages commit, further large ones are refused at once, and the request gets 429.

The same ingest then ended in 3 s, with every page indexed.

**Tests.** `TestLargePagesAreReleasedByTheirRowsWhileTheWatermarkStalls`, `TestUnansweredLargePagesLeaveTheWindowUntilTheyCommit`, `TestOrdinaryPageCommitsAfterRefusedLargePagesOfItsRequest`.

**Cost.** While large pages are overdue, each window sends up to 4,096 requests a second, each one map lookup in a store. Pages that waited for a shard can exceed the window when it returns.
