# Compressed input

## Problem

A decompressor returns data long before it reaches the checksum, and the reader committed that data. With one flipped bit in a `.jsonl.gz`, 130 of 200 trials gave an altered change. In 85 the intact file could not replace it, because the altered version had another URL or won the tie. Reading also stopped at the first damaged member.

## Options

| Option | Outcome |
|---|---|
| Commit early and undo after a failure | Not built. Queries and the feed would show the changes, and a crash would keep them. |
| Hold the decompressed member on disk | Not built. It saves the second decompression, but writes 560 MB for a 150 MB file, and needs a temporary file even for a regular file. |
| Hold up to 4 MiB in memory, and read a larger member twice | Chosen. A WARC file with a member for each record is decompressed once, and only a stream needs a temporary file. |

A member that is cut short is not read. A flipped bit can also make the decoder run to the end of the input, so an early end does not show that the prefix is right. An altered page may be permanent, whereas `gzip -dc` recovers the prefix.

After damage, the search for a member starts one byte after the start of the damaged one, since its decoder may have consumed later members. It can therefore find a gzip file that the damaged member stores verbatim. If half of the trailer matches and a member follows, the extent is known and the search is skipped. Rewinding has a budget, since a file of false headers would take quadratic time.

The gzip header and trailer are parsed here, because the library refuses long names and does not say which half of a trailer is wrong. The zstd library does not report the ends of frames, so the block headers are walked here.

## Cost

`cutwater ingest` of 100,000 generated changes (560 MB) as a replay, so that the command is the limit. One store, 32 cores at a load average of 35 to 75, three alternating runs. CPU time is the command's.

| Input | Before: wall; CPU | After: wall; CPU |
|---|---|---|
| One gzip member, file | 2.1 s; 7.3–7.7 s | 3.3–3.5 s; 5.1–5.4 s |
| One gzip member, pipe | 2.8–4.3 s; 7.3–7.5 s | 3.9–6.1 s; 5.4–6.2 s |
| One zstd frame, file | 2.3–2.7 s; 6.7–7.5 s | 2.8–3.4 s; 4.3–4.5 s |
| Plain file | 1.4–1.6 s; 1.0–1.3 s | 1.4–1.6 s; 1.2–1.4 s |

The added 1.3 s is one decompression on one core, which any design must finish before its first commit. CPU time fell because the command no longer parses and encodes compressed JSON Lines: it forwards the lines, as it did plain ones. The two changes were not measured apart.

At first plain lines took the same path through the parsing goroutines, which raised their CPU time to 2.2–2.5 s. Pooled line buffers gave 2.6–2.8 s, and batches of 1 MiB 2.0–2.3 s. Plain lines are now forwarded on the calling goroutine.
