# After an accepted loss, shards that had changed since the copy stayed unavailable

**Found by** a model testing the fixes of recovery. With one replica, 4 of 10 shards stayed unavailable, the store deleted their last rows, and `recover-shards` reported a quorum.

**Cause.** The acceptance only started a history. The shard map named replicas that the copy never had, after a split or a move. The store took its older replicas for stale ones, and `recover-shards` counted every voter on a store that is not lost.

**Fix.** A store that accepts a loss makes the plan of `recover-shards`. Until that is empty, it recovers and destroys nothing, and asks for that command. The plan counts such a store as a voter only where its replica is current. Doing so for every store was rejected: a follower also lacks a replica until it applies a split.

**Test.** `TestAcceptedLossOfLayoutChangeIsRecovered`.

**Cost.** Until that command has run, the store's other replicas wait too.
