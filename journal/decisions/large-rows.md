# Rows larger than a message

## Problem

A transaction may write 32 MiB to a row, but a row may have any size. Scans stopped only between rows, so one of 130 MiB exceeded gRPC's limit of 128 MiB. That ended the stream that all of a client's requests share, and the retries reported a shard without a leader.

## Options

A limit on rows would need their sizes at prewrite, and would break stored data. A higher limit on messages only moves the failure. Stopping at any column would cut ordinary rows too, and a resumed scan cannot use or record gaps, which consist of whole rows. So a scan stops inside a row only once that row alone has filled a response.

## Bounds of the messages

| Message | Bound |
|---|---|
| Scan | 4 MiB and one cell; none before |
| Scan of changes | 1 MiB and two versions of one cell; none before |
| Locks, notifications, and the first pass of a backup | 2 MiB and one entry; before, all entries of a row, each with its row key |
| Claim, and its results | Half a message; before, only `MaxBatchRows` keys of up to 16 KiB |
| Get, backup chunk, prewrite, conflicts, blocked rows, backfill, rollups | Already bounded |

Any other request or response on a store's stream that exceeds the limit, such as a very long list of replicas, now fails alone and names its size.

A client takes 1.5 s without a message for a dead store, and 64 MiB need longer than that below 43 MiB/s. So a store announces a response of 4 MiB or more, and the client extends the timeout as it does for uploads.

The cursor of `GET /v1/scan` counted the entries of a row, so each page read the row from its start. It now has the column.
