# A flipped bit in a zstd frame without a checksum was committed

**Found** as a documented limit.

**Cause.** Such a frame decodes without an error if the bit is in a literal.

**Fix.** A WARC record in such input must match its block digest, or else its payload digest. For JSON Lines, WARC headers and records without a digest there is no fix: the damaged frame is exactly what the compressor writes for the altered text. Refusing all such frames would refuse valid files, which the format allows and plain input does not protect either.

**Test.** `TestDigestDetectsDamageInZstdFrameWithoutChecksum`. `TestFlippedBitInLineOfZstdFrameWithoutChecksum` is expected to fail.

**Cost.** One hash of each record in such input. An intact record with a wrong digest is rejected there; the corpus has one. `zstd -dc` reads it.
