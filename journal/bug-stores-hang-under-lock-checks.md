# Three stores stopped answering under lock checks

This bug was not reproduced, and its cause is unknown.

**Who found it:** a benchmark of 400 stores, [once](fan-out.md).

**How it showed:** the three stores of the shard that had every primary row got the lock checks of 2,600 shards. They stopped answering, and stayed so without load.

**Attempt:** in virtual time, three stores had 200 abandoned transactions with a lock in each of 101 shards, and all primaries in one shard. Every lock was resolved, and meanwhile every shard answered within 1 s. Virtual time cannot show an overload of the CPU, and three stores send at most 48 checks at once. The test took 32 s, and was not kept.

**What limits it:** primaries are random, and `TestStoreBoundsItsUnansweredLockChecks` holds each store to 16 checks. Abandoned locks are checked again without any client, which would explain a load that outlasts the clients. A leader that stops applying entries now [hands over](bug-contracts-coordinator-disk-hang.md).
