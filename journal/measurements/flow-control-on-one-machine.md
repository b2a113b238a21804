# Flow control on one machine

Three alternating runs of v0.5.0 and 4d1fdd9f, on a VM with 32 AMD EPYC cores. Two clusters ran at once, each on 16 cores. `verify` passed in all. The VM waited for its host's CPUs for 43, 6 and 11 s in the runs of v0.5.0, and for 15, 26 and 46 s in the others.

- Twelve stores with 30 or 50% of one core each, four gateways, 24 workers and 2 ms links were offered 6,000 to 14,000 changes a second, in steps of 2,000 and 14 s, until p99 exceeded 2 s.
- Three stores ran `bench --rate 10000 --duration 30s --gc-retention 10s --seed 8123`.

| Figure | v0.5.0 | 4d1fdd9f |
|---|---|---|
| Twelve stores: highest rate with p99 2 s | 8,000; 8,000; 12,000 | 8,000; 14,000 (the last step); 12,000 |
| Three stores: changes per CPU-second | 1,667; 2,085; 2,012 | 1,898; 1,906; 1,928 |
| CPU per change of the stores, µs | 430; 326; 339 | 382; 377; 373 |
| CPU per change of the coordinators, µs | 46; 42; 42 | 23; 23; 23 |

The median of the fresh rate is 1.5 times that of v0.5.0, against a target of 2, and lies within the range of v0.5.0. So no gain in that rate is established. The gain under overload is in [the design of admission](../decisions/admission-by-drain-rate.md).

The coordinators' CPU has halved, since a default query no longer reads the commit registry. The whole cluster shows no gain, and the stores' median is 11% higher, within the range of v0.5.0. The next step is to repeat the second run alone, and to bisect it if that difference remains.

The stores of v0.5.0 cost about 18% more than those of v0.4.0. The likely cause is the quorum check of each default query, which [doubled the segments between nodes](cost-of-v0.5.0-fixes.md). It was not isolated. The check stays, since without it a deposed leader could answer from before a takedown.
