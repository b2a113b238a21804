// Package shipping moves run files between the replicas of a shard. The receiver requests each
// file, from any replica that has it.
//
// Each run has an order-independent digest. A follower installs a flush only if it has the digest
// of the follower's own log entries. For a compressed prewrite, the leader has put that digest into
// the entry.
//
// A follower adopts the leader's partitions that differ from its own, unless those have more
// garbage. It first compares all their live keys with those of the runs that they replace. It skips
// that comparison if the digests show a merge or a collection of those runs, at a safe point that
// the follower had stored with them.
//
// A follower builds its own flush if the leader's is missing or late, if memory is short, or if the
// shard splits or merges. It builds its own merges if a partition has too many runs. It builds all
// files while its disk is low, and for a while after the leader's were unavailable or wrong. Equal
// input gives equal files, and adoptions remove the other differences.
package shipping
