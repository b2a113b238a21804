# Building each file once

## Problem

Flushes and collections were a third of all CPU, and each of three replicas ran its own. Their files differed, so a store that had missed more than the log holds received whole shards again.

## Invariants

These were written before the code.

1. **A replica's runs hold what it had applied at its stored checkpoint,** apart from garbage below that checkpoint's safe point. It truncates its log only up to there. So an acknowledged write is in the log or in the files of each replica that has acknowledged it, whoever built those files.
2. **Only files cross the network, except in a snapshot.** Each replica applies every entry, and stores the locks, notifications, fence, safe point, epoch and members that it has computed itself, in one catalog write with the files. So changes of members, splits, freezes and merges work as before, and a new leader replays nothing.
3. **A follower replaces a memtable only by a file with the digest of that memtable,** which it computed from its own log.
4. **A follower replaces runs only by runs of the same rows at the same log position,** after comparing the two.
5. **A builder installs a file only after reading it back.** The entries that it decodes must be those of the input, apart from what the garbage filter has changed.
6. **A file's name in the cluster is the hash of its bytes.** A restored disk or a reused file number cannot give a name another meaning.
7. **No replica depends on another for progress.** When a file is late, missing, wrong or too large for the disk, the follower builds its own.
