# Locks, conflicts and counters

## Problem

A page change writes about 20 links. At 50,000 changes a second on 32 cores, a link may cost a few microseconds on each replica.

Throwaway programs on one Pebble replica, made before the project began, gave these magnitudes (40 million Zipf links, 55-byte URLs, single runs):

| Layout | µs per link | Disk bytes per link |
|---|---|---|
| Textbook Percolator: lock, data and write cells, two lookups per cell | 97 | 109 |
| Row per link, with a count that is read and rewritten | over 30 | |
| Row per link, with a blind count delta | 10.7 | 57 |
| One cell per (target, transaction) | 5.8 | 39 |

A gRPC message cost 250 µs of CPU as a lone unary call, 108 µs alone on a stream, and 12 µs on a busy stream. So: never read to write a link, write it once, and share messages.

## Decisions

**A prewrite is one packed record.** The same bytes are the request, the Raft entry and the lock. A commit carries only timestamps and a row range, since every replica has the values in memory.

- A bitmap of released rows was considered for partial releases. It needs a second key and a unique name for each record. Instead the primary row always has a record of its own, which leaves partial releases to splits and cut batches, so rewriting the record is cheap enough. A record is then named by its first row and start timestamp.
- Committing the primary together with its shard's other rows would save a Raft round, but would make those rows depend on another row's result. It was left out.

**A proposed lock is its own latch.** A latch table per cell would be a second hash table with the same keys. This works only because a proposal cannot fail alone: the Raft host holds proposals during a leadership transfer instead of dropping them, so a lost proposal means a lost term, and the leader's whole memory goes with it.

**Stores resolve locks; clients do not.** Leaders must sweep expired locks anyway. With readers waiting in the store and writers asking the primary from there, the logic exists once. The TTL is soft state of the primary's leader, so renewing it costs no log entry.

**Conflicts are checked in memory,** by 64-bit hashes in two generations of 3 s, with the engine as the fallback for older transactions.

**Rollups are triggered by sampling.** A count-min sketch of deltas per counter was the first plan. A rollup only has to bound the length of a read, so one delta in 512 requests one, as does any read that adds 32 or more. That needs no state per counter.

**A default query picks its timestamp lazily.** Asking all shards first costs a round trip, and one timestamp for the whole cluster would let one dead shard stall every query. `View` takes the first shard's stable timestamp, and restarts lower only if a lock in another shard is really in the way.

**A skipped observer run clears notifications up to the ack,** not up to its own start timestamp. The Spin model shows that the latter loses a change that commits between the claim and the start.

**The observed columns are state of each shard,** not of the coordinator. Followers must know them to apply a commit, and registration then needs no separate step to learn that every store has heard.

## Not built

Reads from followers. With three stores every store leads a third of the shards, so follower reads would only shorten the stall of a failover.
