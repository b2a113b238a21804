# Graceful shutdown

SIGTERM cost as much as a crash: an election for each group that the node led, the expiry of a worker's claims and locks, and refused connections at a gateway.

## Decisions

| Question | Choice | Why not the alternative |
|---|---|---|
| Who moves a stopping store's leaders | The store | The balancer plans twice a second, moves 32 leaders of a store at a time, and may be down. |
| What keeps leaders off a stopping or starting store | It refuses the message that hands over claims, which precedes every transfer | A state in the heartbeats is up to 600 ms old. When a whole cluster stops, the stores would pass their shards around until the timeout. |
| When a replica has caught up | It has applied what its leader had committed one tick earlier | Knowing a leader says nothing about the backlog. A bound in entries does not either, since one entry has up to megabytes. A follower's own commit index is capped by its log, so the one in the leader's appends is used. |
| When a store is ready | All its replicas have caught up, it has one for each shard that the coordinator lists for it, and 600 ms have passed | A store that was down during a split may not know that it lacks a replica. Clients reconnect with a backoff of up to 600 ms, and could not reach a leader there before. |
| How a gateway ends its connections | `Connection: close` on each response during the delay | `http.Server.Shutdown` closes idle connections, and a request that is being sent on one is lost. |
| What a worker does with polls in flight | It waits for them, up to 1 s, and runs their rows | A cancelled poll may have leased rows, which then wait 2 s. |

## Measurements

`TestRollingRestartFailsNoRequest` at 1,000 changes a second, three runs of each kind, alternately. The machine was very busy (load average 76 to 172 on 32 cores), which the first row shows. Each cell has the maximum of each run, in ms. Each role's row is the gain of its own handover.

| Being restarted | Ingest, SIGTERM | Ingest, SIGKILL | Freshness, SIGTERM | Freshness, SIGKILL |
|---|---|---|---|---|
| Nothing | 129, 243, 1,140 | 121, 178, 284 | 515, 533, 1,476 | 432, 549, 886 |
| Coordinators | 222, 255, 317 | 1,377, 1,431, 1,561 | 760, 649, 812 | 1,554, 2,859, 1,939 |
| Stores | 272, 224, 398 | 6,342, 1,497, 4,321 | 890, 596, 1,179 | 6,507, 3,282, 5,125 |
| Workers | 190, 213, 299 | 187, 277, 226 | 614, 595, 847 | 1,542, 3,033, 3,458 |

The three stores are killed one after another with only readiness in between, so one request can probably meet more than one election; that was not traced.
