# Operations that no seeded fault test ran

**Who found it:** a model reading the tests.

**How it showed:** blocks, `expire`, restore, observer removal, repair, the schema upgrade, large transactions, a lost quorum and TLS had tests that force one fault at one step. None ran under random faults, and the fault harness restored its backup into a cluster without any.

**Fix:** nine [scenarios](../../docs/internals/testing.md#simulation) of the simulation. It already had the faults, virtual time and replay; the fault harness would have cost a minute of real time a seed. `cli.WithDialer` lets the real commands run on its network, so their retries are tested too.

They found [a removal that fails when it is repeated](bug-repeated-observer-removal-refused.md) and [a restore that exits during an election](bug-leaderless-lookup-ends-restore.md), and no loss or wrong answer. One repair also failed with `snapshot is too old` after an outage longer than the simulation's retention of 3 s. That is a documented limit, so the scenario repeats the command.

In 2 of 200 seeds, an observer without a backfill ran once for a row whose transaction had committed before its registration. That row's lock had outlasted an outage, and a shard notifies the observers that it has when it resolves a lock. The product is unchanged: the run is for a real change, and a filter by the registration's timestamp, which a restore or a conflict can raise, could drop a notification that is needed. The scenario resolves the locks first.

Each of these changes to the product made its scenario fail:

| Scenario | Change | First failing seed |
|---|---|---|
| `blocks` | The sweep omits the links. | 1 |
| `blocks` | The sweep does not wait for the observer. | 26 |
| `blocks` | No gateway resumes an abandoned sweep. | 1 |
| `expire` | A step does not wait for the views. | 1 |
| `expire` | A retry does not list earlier deletions. | 6 |
| `restore` | The command ignores a failed import. | 4 |
| `remove_observer` | The removal succeeds after 1 s, whichever shards have answered. | 3 |
| `repair` | A failed round counts as success. | 3 |
| `schema_upgrade` | Each batch omits a redirect. | 1 |
| `large_transactions` | A failed commit reports success. | 3 |
| `lost_quorum` | The recovery ignores the surviving copy. | 1 |
| `tls` | A failed write of pages is acknowledged. | 2 |

No test failed without the `applied_checksum` of the coordinators. `TestCoordinatorKeepsChecksumOfInstalledSnapshot` now does.

**Cost:** 18 more seeds in each run of the simulation.
