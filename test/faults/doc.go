// Command faults runs a cluster of real processes under load, injects the faults
// that a seed selects, and checks what the clients sent and received against the
// cluster's promises. It needs Linux. docs/internals/testing.md has the commands.
//
// The exit code is 0 only if every seed passed. With an even seed, the oracle counts its load a
// thousandfold, so that timestamps pass through relays.
//
// # Cluster and load
//
// The harness starts its own binary as 3 coordinators, 5 stores, 2 workers, 1 gateway and 3
// clients. Size limits and timeouts are small, so that one minute causes splits, merges, transfers,
// repairs and collections. The clients run bank transfers, blind writes, read locks, counters,
// scans and waits. The gateway serves pages, queries, verify, export, a change feed and a backup,
// which is restored into a second cluster.
//
// A client records a transaction's writes before it commits. Every transaction also writes a
// receipt, a cell of its own. If the client never learns the outcome, the receipt determines it,
// and every read is checked against that outcome.
//
// # Checks
//
//	snapshot_read, bank_total     a read returns the newest commit at its timestamp
//	counter_sum                   a sum is that of the committed deltas
//	write_conflict, read_lock     overlapping transactions on a cell do not both commit
//	outcome                       a transaction is atomic, and has one outcome
//	timestamp_order               timestamps are unique, and follow real time
//	exactly_once, watermark       a change has one run, and the watermark is not ahead
//	query_after_wait              default queries show a change after wait
//	queue_totals                  backfills and combine queues apply each update once
//	verify, export                the views equal a recomputation, under load
//	ingest, final_views           the final export has every acknowledged page
//	feed_export, feed_batch       an export plus the feed equals a later export
//	feed_retention                a feed rejects only checkpoints past the retention
//	restored_*                    a restored backup is one snapshot, with its notifications
//	replicas                      replicas are identical
//	unexpected_error              faults cause only documented errors
//
// After the last fault, every shard must get three voters, the safe point must advance, each client
// must commit, the observers must catch up, and no lock may remain. Each step has 60 s. A run also
// fails if a process crashes, if it injected fewer than five faults a minute, or if a check had
// nothing to evaluate.
//
// # Faults
//
//	kill, kill_all, terminate, pause   signals, and a restart or SIGCONT
//	partition, one_way_partition       no bytes pass between two sets of processes
//	link_cut, slow_link                one link drops or resets; a node has 64 KiB/s
//	delay, duplicate, message_loss     messages are up to 6 s late, repeated or lost
//	clock_step                         coordinator clocks step by up to an hour
//	kill_in_commit, stall_in_commit    a client or worker stops around a commit point
//	wipe_disk, declare_lost, drain     a node restarts with an empty directory
//	roll_back_disk, foreign_disk       with an earlier copy; with another cluster's
//	forced_*                           splits, merges, moves and transfers at random
//
// Up to three faults overlap. Two combinations are scheduled on purpose, since independent faults
// rarely produce them: a deposed leader that is paused together with a client, and a majority of
// one lagging and one rolled-back node. A store's disk is wiped or rolled back only once the
// previous one is repaired.
//
// A run then injects sustained faults, one at a time, which the flag -sustained selects: link_cut,
// slow_link, restart_while_down, full_disk and backpressure. From 5 s after the start of each,
// pages must be indexed and transactions must commit without a failed request.
//
// # Files of a failed run
//
//	schedule.txt                   the planned faults
//	logs/harness.log               when each fault began and ended
//	logs/NAME.log                  a process's debug log, and its stacks after a hang
//	history/NAME.START.jsonl       the events of one start of a process
//	status.json, shards.txt        the last status
//	acknowledged.jsonl, export-*/  the acknowledged pages, and each wrong export
//	data/                          the nodes' directories
//
// # Limits
//
// The load is about 60 commits a second, with no large transaction. Free space is injected, and
// does not follow what a store writes. HTTP traffic is not disturbed, and the backup's command and
// gateway are never killed. The feed's batches are small, and no scan passes enough deleted cells
// to form a gap. Only the scenarios of package simulation remove an observer, repair the views,
// lose a quorum or use TLS.
package main
