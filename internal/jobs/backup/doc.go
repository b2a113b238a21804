// Package backup writes and reads the directory of a backup, which docs/internals/format.md
// describes.
//
// # Format
//
// A backup has these files:
//
//   - manifest.json is a Manifest.
//   - notifications-N.chunks and rows-N.chunks each have one range of rows in one pass. An empty
//     range has no file.
//   - SHA256SUMS has the hashes of all the above, as sha256sum prints them. It is written last, and
//     makes the backup complete.
//   - INCOMPLETE exists until then, and names the base and the complete files.
//   - NEEDED-BY-HASH has the location of an increment of this backup.
//   - MERGED-FROM has the location of the source of a merged copy, and MERGED-INTO-HASH that of a copy.
//   - REMOVING exists while a prune removes the backup.
//
// A chunk is a big-endian uint32 length and a Zstandard frame of a pb.BackupChunk: a batch of
// cells, a batch of counters, and notifications. Only notifications have timestamps. A copy has the
// timestamp zero, and stands for the backup's value of its column.
//
// An increment has each changed cell or its deletion, each changed counter's whole value, and all
// pending notifications. A restore merges the chain as it reads, so the stores get each key once.
//
// Version 2 added "partition" to the manifest. Version 3 added an observer's "name_base64", for a
// name that is not UTF-8, and its "registration_timestamp", which is below each of its acks.
// Version 4 made "snapshot" a token, and added "index_id", "chain_id", "retain_changes_ms", "base",
// and the "range" of each file and partition.
//
// # Restore
//
// A restore takes all shards through three replicated phases. A closed shard takes no new lock, and
// is checked to be empty. An importing shard builds files from the chunks, at one timestamp. A
// finished shard serves, with its safe point at that timestamp. Each loaded file and partition
// leaves a progress record in the metadata table, until the end.
//
// An unfinished backfill starts over after a restore, and skips the rows that have an ack. An
// observer that the new cluster has and the backup lacks gets a backfill. A backup lists the
// observers last, and fails if one was removed meanwhile and registered again without a backfill,
// since its notifications may be missing.
package backup
