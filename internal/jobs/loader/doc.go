// Package loader is the pipeline of the ingest command. It reads crawl files, sends
// their changes to a gateway in batches, and records its progress in a checkpoint.
//
// A checkpoint has, for each file, the number of leading records that are committed, skipped or
// rejected. On resuming:
//
//   - A complete file is opened only to search for the originals of revisits.
//   - A file with unresolved or uncommitted revisits is parsed again, and only those are sent.
//   - A file has no progress past a request_missing or request_ambiguous, which a new file or
//     --assume-get may resolve.
//   - The leading records of a partial file are decompressed, and only the last 16,384 of them
//     parsed.
//   - A file is read from its start if it has changed, if --ignore-digests differs, or if an
//     earlier release wrote the checkpoint. A file that changes during a run is reported, and gets
//     no further progress.
//
// A checkpoint that another process uses, or a file that is no checkpoint, fails the command and
// stays unchanged. A partition that has revisits searches the files of all partitions for their
// originals.
package loader
