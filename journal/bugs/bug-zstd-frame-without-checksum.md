# A flipped bit in a zstd frame without a checksum was committed

**Found** as a documented limit.

**Cause.** Such a frame decodes without an error if the bit is in a literal.

**Fix.** A WARC record in such input must match its block digest, or else its payload digest. For JSON Lines, WARC headers and records without a digest there is no fix: the damaged frame is exactly what the compressor writes for the altered text. Refusing all such frames would refuse valid files, which the format allows and plain input does not protect either.

**Test.** `TestDigestDetectsDamageInZstdFrameWithoutChecksum`. `TestFlippedBitInLineOfZstdFrameWithoutChecksum` checks that its damaged frame equals the intact frame of another line. See [the other such inputs](../decisions/warc-ambiguous-input.md).

**Cost.** One hash of each record in such input. An intact record with a wrong digest is rejected there; the corpus has one. `zstd -dc` reads it.

## Refusing such frames

A later model built the refusal, and ran it on five lines as each tool writes them by default:

| Writer | Checksum | Lines read with the refusal |
|---|---|---|
| `zstd` 1.5.4 | Yes | 5 |
| pandas 3.1.2, DuckDB 2.0.1, Polars 2.2.0, PyArrow 27.0.0, Python's `zstandard` 0.26.0 | No | 0 |

It rejects the intact files of the data tools whose output is promised to be read, so it was dropped.

Nothing narrower is possible. Of the 896 bit flips of the frame from `zstandard`, 332 decode to another text without an error. For 60 of them, compressing that text gives the damaged frame byte for byte. A reader that refuses those refuses an intact file.

One recognizable case was still wrong. If a damaged request was rejected, here or by a gzip checksum, the response after it counted as a GET unless it named that request. It is now `request_missing`: `TestResponseToRejectedRequestIsSkipped`.
