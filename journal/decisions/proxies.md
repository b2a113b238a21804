# Complete transfers through proxies

## Problem

nginx speaks HTTP/1.0 upstream, where closing the connection ends a body. A gateway that was killed after the headers of a backup chunk thus delivered an empty chunk with a valid next cursor. With nginx 1.22, 30,000 changes and one of two gateways killed during each backup, 9 of 10 backups exited with 0 and lacked 0.5 to 8% of their bytes. `restore` accepted the one that was tried.

The same settings have more faults. `export` needs a trailer, which nginx drops. `wait`, `verify` and `drain` can be silent for longer than the read timeout. Ingest batches were just over the body limit of 1 MiB, and a page or a cell may have 32 MiB.

## Options

| Option | Outcome |
|---|---|
| Document the settings that a proxy needs | A missing one loses data silently. |
| An end marker in each format | Needs one design for each endpoint, and has no place for keep-alives in Parquet or before a status. Built only where plain clients lacked a proof: `row_count=true` and `Cutwater-Chunk-Bytes`. |
| `Content-Length` on backup chunks | The headers could no longer precede the compression, which lets the client request the next chunk. Not built. |
| Frames around any response, selected by `Accept` | Built. One mechanism under all handlers gives the end marker, checksums, trailers and keep-alives, and lets the client detect a suspended gateway. Other clients see no change. |
| `SO_LINGER` of zero during an HTTP/1.0 response | Built. The kernel resets the connection of a killed process, and nginx passes the error on to unmodified clients. |
| Split or compress large bodies | Cannot pass one incompressible cell over 1 MiB. Built only for ingest batches. |
| Keep parts in the cluster | A restoring cluster accepts no writes. |
| Keep parts in every gateway that gets one | Under strict round robin, two gateways can each keep getting the part that they have. |
| Keep parts in the gateway that got the first | Built. Other gateways refuse later parts, which the client repeats. |

`export` repeated all five requests if one failed. Under round robin with a stopped gateway that never succeeds, so it now repeats one file at the same snapshot.

## Backups that have already lost chunks

Their checksums were computed after the loss, and version 1 records no cursors. But the link index stores its totals several times: links in pages, reverse links, counts and domain totals; and pages in clusters and domains. `restore` compares those while it decodes the chunks, and matches notifications with unindexed pages in fixed bitmaps. It refused all 9 backups above, and accepted the intact one. It cannot see a loss in another application's tables, or one of only tombstones and redirects.

## Results

The machine had 32 cores and a load average of 70 to 90.

| | Before | After |
|---|---|---|
| Complete backups, of 10 with a kill | 1 | 10 |
| `wait` of 70 s through nginx and HAProxy | Not measured | Succeeds; through nginx with `--retry-timeout 0` |
| `backup` of 16 MiB without a proxy, five alternating runs | 0.65 to 0.77 s | 0.78 to 0.85 s |
| `export` of the same | 0.88 to 1.29 s | 1.09 to 1.24 s |

`backup` now decompresses each chunk to check it. The command uses about 0.2 CPU-seconds more here.
