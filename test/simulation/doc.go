// Package simulation runs a whole cluster under load and seeded faults, in one process and
// in virtual time, and checks its history and its progress. Most seeds replay exactly.
// docs/internals/testing.md has the commands.
//
// The first run compiles the standard library again, which takes about five CPU-minutes. A seed
// takes one core and about 200 MB.
//
// # One seed
//
//  1. The seed selects the number of stores, the latencies of the network and of fsync, the sizes
//     of logs and memtables, and whether timestamps pass through relays.
//  2. Faults run for 15 s, under the workload of test/faults.
//  3. All faults heal, and every shard must get three identical replicas.
//  4. One sustained fault begins. While it lasts, each client must commit, a page must be indexed,
//     and garbage collection must advance.
//  5. The final state is read, and the history goes through the checks of test/faults.
//
// A seed also fails if a step takes over 60 s, if a process exits or panics, if a follower rejects
// a leader's file, or if a goroutine leaks. These faults exist only here:
//
//	power_loss*     a kill that drops a random part of the unsynced writes
//	slow_disk       an fsync takes up to 3 s
//	stalled_write   fsyncs block while a peer restarts, and never complete
//	damaged_files   the run files of a running store have wrong bytes
//
// A new fault is one function, and one row in schedule_test.go or progress_test.go.
//
// # Scenarios
//
// The flag -scenario replaces the load by one operation, whose result is compared with a model of
// 48 pages:
//
//	blocks              concurrent block and unblock of overlapping patterns
//	expire              expire, while its candidates are fetched
//	restore             partitions of a backup with pending notifications
//	remove_observer     a removal during writes, and a new registration
//	repair              two repairs of damaged views, with ingest
//	schema_upgrade      the upgrade from schema version 1, with ingest
//	large_transactions  transactions of 6 MiB
//	lost_quorum         the loss of the coordinators and up to two stores, a recovery, a repair and a replay
//	tls                 ingest, with TLS between the nodes
//
// # Replay
//
// Some seeds diverge for an unknown cause, so repeat a replay that does not fail, with the same
// -coordinators. A log line can change the execution, so the log is always at the debug level. A
// new Go release can outdate a patch of the runtime; the test then fails and names it.
//
// A failed seed keeps output.txt with the anomalies, cluster.log, history/events.jsonl and, after a
// lack of progress, status.txt and goroutines.txt.
//
// # Limits
//
// All coordinators share one clock, and a pause does not delay the functions of time.AfterFunc. No
// Raft log fills a segment.
package simulation
