# Revert

**Problem.** A bad crawl wins by its fetch times, so only a forged `fetched_at` could undo it. [page-fields.md](page-fields.md) has the encoding of the bound.

That design lacked an order between two reverts with one bound, as when a revert is undone. Content cannot decide, or the replay of an export would undo the later one. So the bound has a generation.

## What "after it began" means

| Option | Result |
|---|---|
| The cell's commit timestamp is above the start | Rejected. A block rewrites a bad version without making it newer. |
| The stored version outranks the one at the start snapshot | Chosen. A step depends only on two snapshots, so a repetition has the same effect and totals. |

The cluster keeps the start under the target and filter, also after the end. Otherwise a command that is run again would revoke the good crawls since its first run. `--restart` asks for that.

Beside a live crawl and a replay of the bad one, with the command and a store killed, the counts, clusters, domains and ranking views equalled those of a cluster that never had the bad crawl: 20,737 pages restored, 17,805 removed, 7,358 kept.

## Comparing with a backup

Dry runs on 140,000 pages, one store on 8 cores, one run each. The first row had another seed.

| Requests | 1,400 pages differ | 73,000 differ |
|---|---|---|
| All values, as JSON | Not run | 13.4 s |
| Digests, and then the values that differ | 11.8 s | 13.8 s |
| The same, reading the backup ahead, and without a reload of the suffix list in each step | 6.1 s | 12.3 s |

The profile had shown JSON as over half of the gateway's CPU, and the guess that digests would be faster was wrong: the time is serial waiting, and the second request scans its rows again. They stay, since unchanged pages then do not cross the network. Not tried: comparing several ranges at once, and applying the differences by point reads. `--partition` is the way to go faster.
