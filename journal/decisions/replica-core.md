# A replica core without I/O

## The problem

`multiraft.Group` had 125 methods, which mixed the protocol with queues, goroutines and the transport. No test could hold back one registry response without a whole cluster.

The event loop also read the disk. Raft's `Storage.Entries` is synchronous, so a cache miss for one lagging follower delayed every group of the node. So did the lookup of a checksum or of a pending membership change. A failed read unwound Raft by a panic.

## The structure

`replica.Replica` has the inputs `Step` and `Tick`, and returns all work in `Ready`. Its election, leader and log view are types of their own. `Group` only carries out that work. Tests run three replicas on one goroutine, and compare a transcript of their messages.

## Entries that are not cached

| Option | Verdict |
|---|---|
| Cache the whole retained log | Not built. Its memory would follow the retention. |
| Give Raft placeholders, and let the sender read the data | Not built for appends. Flow control needs the size of each old entry, and a slow read would delay that peer's other groups. |
| **Defer the append, and read on another goroutine** | Chosen for appends. Raft is told that the entries are compacted and that no snapshot is available, which it treats as "not now". The result is passed to Raft within one input, so it needs no invalidation. |
| **Give Raft only the headers, and let the apply goroutine read the data** | Chosen for committed entries, since Raft has no "not now" for them. |

The replica keeps the position, checksum, size and type of each entry from the last applied one on, which takes 32 bytes each. The start of a replica therefore reads its unapplied entries twice.

The first version resumed the append of every member whose next index had been read, the leader included. Raft panics on that, as an independent test showed with an entry that left the cache before its commit.

**Test:** `TestBlockedReadForLaggingFollowerDelaysNoCommit`.
