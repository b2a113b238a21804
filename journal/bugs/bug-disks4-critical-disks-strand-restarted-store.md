# A store that restarted on critical disks never caught up

**Who found it:** a model testing the fixes for full disks. It was a regression of [the release of applied entries](bug-last2-expire-stalls-small-exhausted-store.md).

**How it showed:** three stores had 26 MiB free, and one was stopped for 35 s during 900 deletions. It then stayed unready, and refused each snapshot for lack of space.

**Cause:** only a leader kept the entries that an absent replica lacked. A follower truncated through its applied index, and later became the leader.

**Fix:** a follower on a critical disk asks its leader for the last applied entry that all replicas have, and releases no later one. A field in each append was rejected, since an idle group would never learn that its last entries are replicated.

**Test:** `TestCriticalFollowerKeepsEntriesThatAnotherReplicaLacks`.

**Cost:** two small messages for each follower on a critical disk every 5 s. While a replica is down, the entries that it lacks keep their ordinary retention on all others.
