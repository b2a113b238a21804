# Journal

The journal records why Cutwater is built as it is. Each entry describes its own time, so later ones may replace it; [the manual](../docs/index.md) describes the present.

| Directory | Has one file for each |
|---|---|
| [decisions](decisions) | Design decision: the problem, every option with its numbers, and what failed. The index is below. |
| [measurements](measurements) | Set of benchmark or test results |
| [bugs](bugs) | Bug: how it showed, its cause, the fix and its test |

Entries name builds by commit. v0.1.0 is 5ddd1e8, v0.2.0 is 997f42e, v0.3.0 is e3957db, v0.4.0 is 07d2e145, and v0.5.0 is 4b84d383.

## Transactions and timestamps

- [transactions](decisions/transactions.md): How locks, conflict checks and counters are stored
- [commit-core](decisions/commit-core.md): The commit rules as a state machine without I/O
- [conditional-write](decisions/conditional-write.md): Ingest in one round trip instead of a transaction
- [read-locks](decisions/read-locks.md): Preventing write skew without making readers conflict
- [small-transactions](decisions/small-transactions.md): Small transactions, hot rows and the oracle
- [large-rows](decisions/large-rows.md): Scanning rows that exceed a message
- [timestamp-relays](decisions/timestamp-relays.md): Relays against direct batching of timestamp requests
- [tokens](decisions/tokens.md): Snapshots and checkpoints with a timeline ID
- [cluster-history](decisions/cluster-history.md): How clients drop cached facts after a restore or replacement

## Observers and workers

- [fan-out](decisions/fan-out.md): Which worker claims from which store
- [worker-scaling](decisions/worker-scaling.md): Activating workers on demand
- [work-in-flight](decisions/work-in-flight.md): Bounding the batches in progress, and the size of a run
- [admission-by-drain-rate](decisions/admission-by-drain-rate.md): What a gateway admits under overload, and polls that cost no more under a backlog
- [aligned-rounds](decisions/aligned-rounds.md): Aligning the batch intervals of all nodes
- [backfill](decisions/backfill.md): Adding and removing an observer on existing data
- [notification-spill](decisions/notification-spill.md): Moving a lagging observer's notifications to disk
- [combine-queue](decisions/combine-queue.md): Aggregates that are not sums

## Replication and recovery

- [replication](decisions/replication.md): One event loop for all Raft groups; returning disks; merges
- [raft-log](decisions/raft-log.md): One log and one fsync for all groups
- [replica-core](decisions/replica-core.md): The replica protocol without I/O
- [idle-shards](decisions/idle-shards.md): Probes, quiescence and failover
- [commit-registry](decisions/commit-registry.md): A record of each commit outside its shard
- [register-every-commit](decisions/register-every-commit.md): Why no commit is exempt from that record
- [registry-relays](decisions/registry-relays.md): Merging the stores' registry calls
- [recovery-from-registry](decisions/recovery-from-registry.md): Restarting a store without waiting for its peers
- [term-registry](decisions/term-registry.md): An earlier design: recovering from one peer
- [restart-record](decisions/restart-record.md): Proving that a directory is current
- [coordinator-recovery](decisions/coordinator-recovery.md): Rebooting a coordinator while another is down
- [even-coordinator-groups](decisions/even-coordinator-groups.md): Why there are four or six coordinators
- [recovery-as-new-cluster](decisions/recovery-as-new-cluster.md): One offline procedure for any lost quorum
- [lost-quorum](decisions/lost-quorum.md): An earlier design: recovering shards and coordinators that have lost a majority
- [fault-model-limits](decisions/fault-model-limits.md): Proofs of what no node can detect

## Freshness under faults

- [outages](decisions/outages.md): Removing the slow modes of zone outages and cold reads
- [failover-time](decisions/failover-time.md): Shortening each phase of a failover
- [claims-across-leaders](decisions/claims-across-leaders.md): Workers restore their claims at a new leader
- [silent-failover](decisions/silent-failover.md): The phases of a paused store's or zone's failover, and hedged relays
- [busy-stores](decisions/busy-stores.md): Telling a store that lacks CPU from a faulty one
- [health-monitor](decisions/health-monitor.md): One monitor that decides when leaders move
- [partial-partitions](decisions/partial-partitions.md): Tunnels around cut links; slow links
- [graceful-shutdown](decisions/graceful-shutdown.md): Transferring work before a node stops

## Placement

- [placement](decisions/placement.md): Planning repairs and moves as a pure function
- [shard-layout](decisions/shard-layout.md): Few shards, placed by one layout
- [large-store-placement](decisions/large-store-placement.md): Moving little data when a large store joins or leaves
- [placement-by-capacity](decisions/placement-by-capacity.md): Making each store's load follow its CPU capacity
- [moving-hot-ranges](decisions/moving-hot-ranges.md): Quick splits against a hashed page table
- [shard-transfer](decisions/shard-transfer.md): Resumable transfers of large shards

## Storage engine

- [storage-engine](decisions/storage-engine.md): Sets of sorted runs instead of Pebble
- [partitions](decisions/partitions.md): Dividing a shard's files by key range
- [block-format](decisions/block-format.md): Columnar data blocks
- [page-patches](decisions/page-patches.md): Page versions as patches
- [posting-batches](decisions/posting-batches.md): Compressed batches that followers do not decode
- [build-once](decisions/build-once.md): Building each file on the leader only
- [checked-collections](decisions/checked-collections.md): Checking a garbage collection before followers install it
- [collection-policy](decisions/collection-policy.md): When to flush and to collect
- [background-work](decisions/background-work.md): Background work in proportion to writes
- [flush-pacing](decisions/flush-pacing.md): Spreading a flush evenly while the CPU is saturated
- [deleted-cells](decisions/deleted-cells.md): Scans over many deleted cells
- [cold-reads](decisions/cold-reads.md): Reads that miss the page cache

## Disk space and memory

- [disk-reserve](decisions/disk-reserve.md): Space that clients cannot fill
- [admission](decisions/admission.md): One admission controller, and preallocated headroom
- [memory-budget](decisions/memory-budget.md): One memory budget for each node
- [locks-and-feeds-in-memory](decisions/locks-and-feeds-in-memory.md): Bounding the memory of locks and feeds

## CPU per change

- [crawl-efficiency](decisions/crawl-efficiency.md): The budget of a page change, and the first optimizations
- [row-costs](decisions/row-costs.md): CPU and bytes per row
- [transaction-path](decisions/transaction-path.md): Removing repeated work from claims and commits
- [engine-cpu](decisions/engine-cpu.md): File builds and point reads
- [gateway-and-worker](decisions/gateway-and-worker.md): Ingest in the gateway, and indexing in the workers
- [ingest-cpu](decisions/ingest-cpu.md): The WARC and WAT readers
- [cost-of-a-round](decisions/cost-of-a-round.md): The fixed cost of each batch interval
- [cost-by-store](decisions/cost-by-store.md): The messages that each further store adds
- [framing](decisions/framing.md): Frames beside HTTP/2
- [wake-ups](decisions/wake-ups.md): Thread wake-ups for small messages
- [single-core](decisions/single-core.md): Running a lightly loaded process on one core

## Link index

- [link-index-schema](decisions/link-index-schema.md): Tables, ingest and verification
- [page-storage](decisions/page-storage.md): Comparing at ingest against writing blind revisions
- [reverse-link-layout](decisions/reverse-link-layout.md): A row for each link against packed cells and IDs
- [page-fields](decisions/page-fields.md): Revisions and deletion reasons
- [redirect-view](decisions/redirect-view.md): Links through redirects
- [preferred-url](decisions/preferred-url.md): The preferred URL of a duplicate cluster
- [ranking-views](decisions/ranking-views.md): Distinct counts and ranked lists as a second stage
- [blocks](decisions/blocks.md): Taking down URLs and domains
- [scheduler](decisions/scheduler.md): One scheduler for sweeps, fills and exports
- [expiry](decisions/expiry.md): Deleting pages that the crawler no longer sees
- [revert](decisions/revert.md): Undoing a bad crawl

## Input

- [crawl-input](decisions/crawl-input.md): Parsers and URL normalization
- [compressed-input](decisions/compressed-input.md): Committing nothing before its checksum
- [json-lines-from-tools](decisions/json-lines-from-tools.md): The forms that data tools write
- [warc-requests-and-revisits](decisions/warc-requests-and-revisits.md): Which WARC records are pages
- [warc-request-pairing](decisions/warc-request-pairing.md): Pairing responses with requests
- [exact-warc-references](decisions/exact-warc-references.md): Requests and originals only by exact references
- [html-tree-from-library](decisions/html-tree-from-library.md): The tree of a page with HTML inside SVG
- [warc-ambiguous-input](decisions/warc-ambiguous-input.md): Inputs that no reader can tell apart
- [bulk-load](decisions/bulk-load.md): Bulk loads beside live traffic
- [initial-load](decisions/initial-load.md): A first load through imported files

## Output and backup

- [http-api](decisions/http-api.md): Keeping the API and its OpenAPI document in step
- [proxies](decisions/proxies.md): Complete transfers through proxies
- [export](decisions/export.md): Parallel exports, and Parquet
- [change-feed](decisions/change-feed.md): Deriving the feed from stored versions
- [named-feeds](decisions/named-feeds.md): Keeping a consumer's position in the cluster
- [backup](decisions/backup.md): Backup, restore and repair
- [incremental-backups](decisions/incremental-backups.md): Increments, chains and S3
- [whole-index-work](decisions/whole-index-work.md): Verifying, exporting and backing up on many machines

## Operations

- [security](decisions/security.md): Certificates, access tokens and protocol versions
- [rolling-upgrades](decisions/rolling-upgrades.md): The cluster version
- [maintenance-and-events](decisions/maintenance-and-events.md): Maintenance windows and the event log
- [monitoring](decisions/monitoring.md): Metrics without a cost on hot paths
- [console](decisions/console.md): Where the console gets its data

## Testing and code structure

- [fault-testing](decisions/fault-testing.md): Checking recorded histories under faults
- [simulation](decisions/simulation.md): A whole cluster in virtual time
- [protocol-model](decisions/protocol-model.md): Model checking with Spin
- [synthetic-crawl](decisions/synthetic-crawl.md): The benchmark's frozen input
- [library-contracts](decisions/library-contracts.md): What the code assumes of its libraries
- [store-packages](decisions/store-packages.md): The packages of the store and the engine
- [coordinator-packages](decisions/coordinator-packages.md): The packages of the coordinator
- [client-packages](decisions/client-packages.md): Separating the client from the engine
- [link-index-packages](decisions/link-index-packages.md): The packages of the link index
