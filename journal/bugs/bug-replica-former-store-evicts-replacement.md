# A replaced store that returned evicted its replacement

**Found by** a model testing replication. After a failover of the coordinators, two running replacements exited with `name is in use`, and all shards were unavailable.

**Cause.** A lost store that returned counted as new, and marked its namesake as lost unless that had a recent heartbeat. A new leader has none.

**Fix.** A lost store never takes its name back from another address; the error says to rename it, or to declare the replacement lost. At the same address it still does once the other is silent, since that is how a store returns after a start on an unmounted disk. A new leader lets no store displace another from a distance during its first 2 s. A rebuilt group cannot tell which of two namesakes is the replacement, and admits both; `drain` and `declare-lost` then take the ID.

**Tests.** `TestFormerStoreDoesNotEvictItsReplacement` and `TestNewLeaderLetsNoEmptyNamesakeEvictRunningStore`.

**Cost.** Bringing a former disk back at another address takes one command, or another name.
