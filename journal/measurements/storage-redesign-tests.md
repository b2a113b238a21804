# Independent tests of the storage redesign

Real processes ran against two models that share no code with the product: one of pages and all views, and one of the Go API with unusual keys and values. Most scenarios ran once, on a saturated machine, on commits from 26f9211 to 5917479. They covered kills, pauses, cut links, reboots, wiped, old, full and damaged disks, and directories and backups of e3957db. None lost a commit or gave a wrong view.

| Find | Fix |
|---|---|
| `verify --replicas` reported differences while a compressed lock was held. | 028c6da |
| A split that read a damaged block stopped its store at each start. | c71eb79 |
| A recovered store kept the only slot for slow stores, so another slow store kept its leaders. | dcbd0b9 |

## Imports, increments, revert and the cluster version

These ran on commits from ee35d39a on, on a saturated machine. The model of the views shares no code with the product, and includes the ranking views.

| Test | Faults | Result |
|---|---|---|
| An independent history checker, 100 s a seed | Kills, pauses, partitions, reboots, wiped and old disks | All 32 seeds passed. |
| `test/faults`, from seed 7001 | Its own | 28 seeds passed. Three failed because the harness did not know the feed's ranking events, and one lost its directory to a cleanup. |
| The 98 reproductions of earlier bugs, on commits before the cluster version | Each one's trigger | All passed. Six first lacked `nft` or needed an update, and one missed its trigger once. |
| All views and a named feed's copy against the model | Kills, pauses | Equal in 2 runs |
| `ingest --initial-load` and `restore` of 30,000 changes | Kills, pauses, a wiped store | Equal in 14 and 11 runs |
| Five increments with pending notifications and a block, merged, pruned and restored | Kills, pauses | Equal in 2 runs |
| Seven interrupted reverts, with replays, expiry and a block | Kills, pauses | Equal in 2 runs |
| Directories and backups from builds of 5ddd1e8, 997f42e and e3957db, with pending notifications and, in the last two, a block | Killed with 78 to 19,065 locks | Equal on 3723b6ae and b0dda9ed |
| Simulation with the faults of run files | | 120 seeds passed, and 100 with four coordinators; 60 each of `tls` and `restore` |
| Simulation of a build that raises the cluster version at one heartbeat in 15 | | 60 seeds passed |

Random faults found nothing. Each find came from a forced interleaving in virtual time, and none was repeated with real processes.

| Find | Fix |
|---|---|
| A store with a late timestamp limit [served an old value](../bugs/bug-old-coordinator-copy-hides-commits.md) under a rolled-back coordinator. | 3101eb06 |
| A follower without imported files never reached a pending split, so the loss of one store stopped the right shard. | 3f1fe318, which caused the next |
| That follower [dropped the right shard's commits](../bugs/bug-import-skips-pending-split.md), which the loss of one store then lost. | d6f2b5f4. 32 random orders of those faults then passed; without the fix that test timed out, with no verdict. |

## Open

- With the ranking views, `wait` took 60 to 116 s after three pages at the limits, against 21 s on e3957db. The machine's load differed, and no profile covers that time. Three other pages of 20,000 links took 2.1 and 5.3 s on b0dda9ed, against 0.4 and 0.6 s.
- From the code only: `FreeSpaceForSnapshot` can delete a replica whose imported files another follower still lacks. It was [reproduced and fixed](../bugs/bug-full-follower-deletes-second-copy.md) later.
- Not tested independently: S3, `--print-acks`, partitioned loads, increments and reverts, imports on full disks, maintenance windows, and two releases in one cluster. [The release check](../measurements/release-check.md) covered these later.
- The scrubber, and power loss with the log's segment index, have only their packages' tests. The fix of a nil timer in `framing.NewConnection` has no regression test.
- `test/format` has no fixture of an increment, a reverted page or a staged import. They were added later.
- Only 2 forced merges succeeded in 120 seeds of the simulation.
- `TestShortFaultRun` and the benchmark's tests exceed their timeouts on a saturated machine.
