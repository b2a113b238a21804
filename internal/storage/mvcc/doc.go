// Package mvcc maps versioned cells and counters onto the keys of an lsm.Tree, and
// keeps a shard's locks and notifications. It knows nothing of replication or the
// network.
//
// A key starts with a keyspace byte and the escaped row key, so a shard is one span
// in each keyspace. Only the data keyspace is in the tree.
//
//	'd' row 0 'c' column 0 ^timestamp kind   a version of a cell
//	'd' row 0 'n' column 0 ^timestamp kind   a delta or rollup of a counter
//	'd' row 0 'o' 0 ^start kind              the outcome of a transaction
//	'd' row 0 'r' column 0 ^timestamp kind   a committed read lock, as a tombstone
//	'd' row 0 's' observer 0 ^version kind   spilled notifications, or their deletion
//	'd' row 0 'w' column 0 ^timestamp kind   the trace of an OperationNotify
//	'n' row 0 observer 0 timestamp           a notification
//
// Timestamps are big-endian; inverted ones sort newest first. Escaping replaces
// the bytes 0 and 1 by the pairs (1, 1) and (1, 2), which keeps the order.
//
// The kind byte determines the value of a data key:
//
//	0  rollup      a counter's sum up to the timestamp, as signed varints
//	1  delta       signed varints
//	2  value       a cell's bytes; an outcome's commit timestamp, or zero for a
//	               rollback; a spill's oldest and newest timestamp
//	3  tombstone   nothing
//	4  reference   the commit timestamp and column of a version in the same row
//	5  expanded    the bytes of a cell that was written as a patch
//	6  patch       the commit timestamp of the preceding version, and a patch of it
//
// Garbage collection expands the patches at or below the safe point, and drops their bases. A
// pruning keeps all bases.
//
// An initial load gives a page version the top 57 bits of its XXH3, plus one, as its timestamp. The
// deltas of its batch n are n+1 below the load's timestamp.
package mvcc
