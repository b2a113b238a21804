# A late feed delete removed the feed that was created after it

**Found by** a model checking client histories.

**Symptom.** The gateway repeated a delayed deletion. After `feed create` had returned, the first copy arrived and removed the new feed, whose changes were then collected.

**Cause.** A request named only the feed.

**Fix.** Each request has a timestamp from its call. A feed ignores those that precede its creation, a `create` that precedes a deletion is refused and repeated if its caller still waits, and the last `create` decides `--max-lag`.

**Tests.** `TestLateFeedRequestChangesNothing`.

**Cost.** One timestamp for each change of a feed.
