# Independent tests of the storage redesign

Real processes ran against two models that share no code with the product: one of pages and all views, and one of the Go API with unusual keys and values. Most scenarios ran once, on a saturated machine, on commits from 26f9211 to 5917479. They covered kills, pauses, cut links, reboots, wiped, old, full and damaged disks, and directories and backups of e3957db. None lost a commit or gave a wrong view.

| Find | Fix |
|---|---|
| `verify --replicas` reported differences while a compressed lock was held. | 028c6da |
| A split that read a damaged block stopped its store at each start. | c71eb79 |
| A recovered store kept the only slot for slow stores, so another slow store kept its leaders. | dcbd0b9 |

## Open

- With the ranking views, `wait` took 60 to 116 s after three pages at the limits, against 21 s on e3957db. The machine's load differed, and no profile covers that time.
- A test that drains a store with a very long run list failed once in its setup, at a load average above 200: a transaction did not lock its rows within 30 s. Its repetition was stopped before the end.
- Not tested: power loss with the log's segment index, TLS under link faults, and the scrubber. The fix of a nil timer in `framing.NewConnection` has no regression test.
- `cluster-7.zip` predates the columnar blocks and patches. A regenerated one was refused for lost writes: the generator copies the stores, takes the backup, and only then copies the coordinators. It must copy all at one instant before version 7 is released.
- `TestShortFaultRun` and the benchmark's tests exceed their timeouts on a saturated machine.
