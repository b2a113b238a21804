# The cost of a round

## Problem

On three stores at 10,000 changes and 1,000 queries a second, the coordinators took 37 µs a change against a budget of 15. A throwaway build logged each event. Counts a second, from single runs on a busy 32-core VM:

| | 300 ms rounds only | 150 ms and steps 1 to 3 | 240 ms and steps 1 to 3 |
|---|---|---|---|
| Gateway batches; of those unpaced | 6.6; 3.3 | 7.1; 1.5 | 4.3; 0.2 |
| Stores: fsyncs | 193 | 248 | 180 |
| Raft messages | 698 | 709 | 603 |
| Registrations; reads of the registry | 85; 75 | 105; 59 | 77; 55 |
| Coordinators: fsyncs | 241 | 248 | 165 |
| Confirmation rounds | 142 | 137 | 112 |
| Raft messages | 917 | 742 | 480 |

## Steps

| | Change | By itself |
|---|---|---|
| 1 | The coordinators' leader sends to a minimal quorum first (e91c781f). | The third coordinator has 50 to 55% of the others' fsyncs, and 49 to 57% of the other follower's messages, in three runs. |
| 2 | A claim waits for the pages that are being replicated (5b4929ad). | Not measured. Such pages waited for the next round. |
| 3 | A leader confirms the timestamp of a View once (0bcd7d55). | Not measured alone |
| 4 | Rounds of 240 instead of 150 ms, up to 8 stores (f369a2d9) | Coordinators 55 and 56 to 46 and 45 µs, with the logging |
| 5 | Coordinators [on one core](single-core.md) (f69db7cb) | 45 to 38 µs, one run with the logging |
| 6 | Rollups wait for the next batch (2b995beb). | No measurable gain: 76 registrations a second against 77, in a run with more transactions |

Steps 4 and 5 together, in three alternating runs of 25 s on an idle machine:

| | Before | After |
|---|---|---|
| Changes per CPU-second | 2,504 | 2,574 |
| Stores; coordinators, µs a change | 274; 35 | 267; 23 |
| Freshness p99, ms | 318, 749, 327 | 487, 732, 502 |

The quorum of step 1 is the first followers in the order of their campaigns, not the fastest ones: a first candidate with a shorter log would add 400 ms to a failover. A slow one costs a request up to 10 ms. Step 3 remembers one timestamp and not a bound, since it may be [of a lost timeline](register-every-commit.md#fewer-messages).

Longer rounds slow whatever advances once a round. So a worker claims twice a round after a claim of failed rows, and below 12 rows a second.

## What lost, and what is left

- **Rounds of 300 ms** gained nothing: 1,676 and 1,735 changes per CPU-second against 1,749 and 1,631. A gateway sends a batch unpaced once it has 8 MiB, about 2,700 pages.
- **Longer rounds on larger clusters** were not built. 30 stores on separate machines already miss their freshness target.
- A first profile had the monitor thread at 15% of a coordinator. That binary was built with cgo, and so lacked the [timer slack](aligned-rounds.md#the-monitor-thread).
- A round still has about 17 registrations, where 10 would do: prewrites straddle two ticks, and each decision has an entry of its own. Each conditional write also requests its timestamp on arrival.
- The ticks of idle stores are unchanged. Under load every store takes part in every round.

## The coordinators' limit

Under 200,000 unpaced transactions a second, none of 1,000 stores is idle. For a p99 of 100 ms we assume that each needs a registration, a read and a timestamp every 20 ms, or 50,000 steps a second. `bench coordinators` makes those calls through 48 relays in its own process. Three coordinators and that process shared 8 cores and one busy disk; single runs:

| Steps a second, without pause | 1,000 stores | 4,000 stores | Cluster CPU, cores |
|---|---|---|---|
| Before | 43,145 | 59,772 | 3.6; 3.7 |
| Step 1, a heap ballast, and a log of 24 instead of 4 MiB (21f0990b) | 45,608 | 64,140 | 2.6; 2.6 |
| Also rare collections in the load process | 45,775 | 66,327 | 2.7; 2.6 |
| Also the logs in memory | 59,072 | 75,264 | 2.9; 2.7 |

That is 0.9 to 1.3 times the need on the disk, against an aim of 2. The leader used under 2 cores there, and the rate rises with the callers, so these runs do not separate the coordinators' limit from that of the load process. No redesign was built. The next steps are a run on separate machines, and then a registry divided among several groups.
