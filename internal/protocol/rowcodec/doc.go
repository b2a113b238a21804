// Package rowcodec has the encoding of rows that clients and stores share: the bounds of row keys,
// batches of mutations, counters and the chunks of backups. It depends on no storage code.
//
// # Format
//
// A row key is the table name, ':' and the row. In a row key, column or observer name, the bytes 0
// and 1 are escaped as (1, 1) and (1, 2). A field is a uvarint length and that many bytes. Locks
// and backups hold rows as a batch, in ascending order:
//
//	batch:    (length shared with the previous row key: uvarint |
//	          rest of the row key: field | mutations: field)...
//	mutation: Operation byte | column: field | value: field
//
// A pb.LockRecord may have its batch as one MinLZ block, which decodes to at most 2 MiB and 16
// times its size. It then also has a pb.VersionSummary: the batch's span and columns, and the
// count, size and digest of its versions. A follower commits from the summary. It decodes the batch
// only to notify an observer, to release it in part, to store a checkpoint or to serve a read.
//
// A strong observer's ack is the cell whose column is the byte 0xff and the observer's name. It
// holds the big-endian start timestamp of the last run.
package rowcodec
