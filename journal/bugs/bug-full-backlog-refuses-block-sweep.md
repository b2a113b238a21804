# A full backlog delayed `block` and `unblock`

**Found by** a model checking the fix of [the deadlock](bug-txn-block-and-ingest-deadlock-index.md), with alternating changes beside an ingest of 80,000 pages at `--max-backlog 2000`. Two changes had not ended after 100 s.

**Cause.** A sweep's notifications were refused like a crawler's writes, also when its own last batch had filled the backlog. Each refusal ended the request, and each retry waited 2 s before its first batch.

**Fix.** A sweep is exempt from the limit, since it keeps at most five batches pending. In the same scenario, twelve changes took 2 to 4 s each, and `verify` passed.

**Test.** `TestFullBacklogAdmitsTheSweepOfABlock`.

**Cost.** Each running sweep can put a shard 10,240 rows over its limit, and ingest there gets 429 meanwhile.
