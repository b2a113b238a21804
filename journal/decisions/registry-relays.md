# Merging calls of the commit registry in relays

## Problem

Every commit and every confirmation of a leader calls the commit registry. A store has one write and one read in flight, so 400 busy stores keep 400 writes queued at the coordinators' leader, and timestamps wait behind them.

## Design

The stores that relay timestamps also concatenate registrations, and split the records of the response. A store adds its registry calls to the load that it reports, from which the oracle computes the number of relays. A cluster of fewer than 64 processes has none.

A relayed call has the outcomes of a direct call that the network has delayed, for three reasons:

- The relay forwards only what it has received, and keeps no record.
- A request names the relay's node ID, so a store of another cluster at that address rejects it.
- A request has a hash of the caller's coordinator addresses. Without it, a relay that still lists the former group after a rebuild could register the caller's commit there.

A caller that has no response within 200 ms calls the coordinators itself. The relayed copy may then arrive after a later registration, and is refused, since its previous position is behind the record.

| Option | Decision |
|---|---|
| One batch for reads and writes | Rejected: a read would wait for an fsync. |
| The timestamps' choice of relay | Rejected: slow coordinator disks make every relay look slow, and would move the timestamp traffic too. |
| A generation number instead of the hash | Rejected: a direct call checks none, so the equivalence above would need an argument of its own. |

## Measurement

Three coordinators shared three cores of a 32-core AMD EPYC VM, beside 48 idle stores. One throwaway process held 400 routers. Each registered three shards a call, checked the last record of each response, and took a timestamp every 450 ms. Medians and ranges of three alternating runs of 6 s:

| Callers | Path | Calls a second | Registration p50, ms | Timestamp p50, ms | Timestamp p99, ms |
|---|---|---|---|---|---|
| All at once, every 50 ms | Direct | 8,015 | 17.2 (15.6 to 18.8) | 1.2 | 28 (22 to 30) |
| | Relayed | 8,064 | 9.0 (8.9 to 9.2) | 1.4 | 9.0 (8.7 to 9.4) |
| Without pause | Direct | 17,862 (17,512 to 20,032) | 20.8 | 22.8 | 57 (50 to 57) |
| | Relayed | 27,218 (24,614 to 27,993) | 13.3 | 8.7 | 34 (30 to 38) |

That is 1.5 times the capacity. An earlier probe that merged the calls into 20 callers, and had no relay hop, gave five times. Here up to 48 relays have two calls in flight each, so a batch has about four calls. The whole machine used twice the CPU with relays, for 1.4 times the calls.
