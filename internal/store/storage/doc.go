// Package storage keeps a store's replicas on disk: their trees, the catalog that names
// their files, and the flushes and compactions that change both. It applies no log entry.
//
// # Catalog
//
// The catalog has the format of package raftlog. Each record is a log of one entry, whose group is
// the shard ID and whose replica is the record's kind:
//
//	1  pb.Checkpoint    the shard's state, locks and notifications at one applied index
//	2  pb.RunList       the partitions that hold its versions at that index
//	3  pb.Tombstone     the replicas of the shard that may not return to this store
//	4  pb.StagedImport  the shard and term of staged files
//
// A staged import and its RunList have a random group with the top bit set. A RunList of directory
// version 3 is one partition. At its start, a store deletes the run files that the catalog does not
// name, and applies the Raft log after each checkpoint. The directory runs-received has a record
// for each file of an unfinished transfer.
//
// # Scheduling
//
// A checkpoint is written when memtables fill, when the log needs truncating, and at a clean
// shutdown. Flushes, merges, collections and garbage estimates each have their own slots, so none
// starves another.
//
// A partition's garbage is estimated by collecting and compressing a sample in memory. It is
// sampled again once a part of it is new. A smaller change can still hide a large value, and a
// restart discards all estimates, so the store also samples the other partitions in turn, at a
// bounded rate of seeks.
//
// A collection needs space for a whole partition, and frees a file only with the last partition
// that uses it. If that could take the disk below half its reserve, the store first prunes files:
// it rewrites one at a time without the values that no read needs. Each step needs space only for
// the rest of one file, and survives a restart.
package storage
