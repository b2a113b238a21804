# Export

Exporting 35,198 pages and 1,370,460 links took 5.0 and 6.5 s. `inlinks.jsonl` alone took 6.1 s, while no process used more than 75% of a core: one goroutine asked one shard for a page of rows, encoded it, and asked again.

Scanning up to eight shards of a file at once took 1.9 and 1.8 s on the same data, on a busy machine. Its price is that rows are no longer sorted, which the format never promised. A shard is still scanned serially, so the largest one bounds the time. Prefetching its next page was not tried.

## Parquet

`parquet-go/parquet-go` encodes row groups concurrently, which fits one encoder per scanning goroutine. It adds about 9 MB to the binary. Arrow's Go library was not measured.

Encoding in the gateway avoids writing JSON only to parse it again in the command, and sends 54 MiB instead of 474 MiB. It takes the same time as JSON Lines.

A failed stream ends in a JSON error line, as for JSON Lines. An anchor can contain such a line, and Parquet's statistics hold raw strings, so the client looks for it only after the connection has broken.
