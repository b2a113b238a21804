# Page versions as patches

## Problem

A page has about 2.7 KB. 60% of the changes are re-crawls, which alter a few links or none, and each was logged, replicated and flushed whole.

## Design

The leader of a conditional write has to read the stored value, and holds the cell's lock. So it computes the patch, and no client knows of it. The patch is a generic list of literals and copies, with a checksum of its result.

| Question | Choice | Rejected |
|---|---|---|
| Base | The preceding version. It is the newest one while the lock is held, so no collection on any replica can have dropped it. | The last whole version, which needs two reads at most. A collection could then never drop that base, since a patch in flight may name it. Removed links would stay on disk. |
| Collection | Expands each needed patch at or below the safe point, under a key kind of its own. The result is the same after any earlier collections, so replicas stay comparable. | Keeping chains, which makes settled data larger and its reads slower |
| Pruning | Keeps patches and all their bases, since it cannot add a key | |
| Bound | The leader counts the patches that it has just read. A collection therefore starts a new chain. | A depth in each patch. It would also bound a replica that lacks the leader's collections, but a page that is collected between any two crawls would still be written whole every fourth time. |
| Encoder | A hash of 16 bytes at every eighth offset of the base: 4.3 µs for 2,500 bytes with 12 edits, and 0.7 µs to apply, on a loaded machine | A compressor with the base as its dictionary, which builds far larger tables for each value. Not measured. |

A patch that does not apply fails the reads of its cell. A collection keeps it with its bases, and continues.

## Measurements

Three stores, 10,000 changes/s for 20 s, 8 s of retention, no profile-guided optimization, on a noisy 32-core host. Medians of three alternating runs.

| | Whole values (`4f38d69`) | Up to 3 patches (`397273b`) | Up to 1 patch |
|---|---|---|---|
| Changes per CPU-second | 1,325 (1,289 to 1,399) | 1,405 (1,253 to 1,509) | 1,134 (1,048 to 1,242) |
| Stores' CPU per change | 570 µs | 521 µs | 673 µs |
| Disk writes per change | 21.5 KB | 13.4 KB | 15.7 KB |
| Network per change | 17.0 KB | 14.1 KB | 14.6 KB |
| Settled data per page | 2,425 B | 2,865 B | 2,763 B |
| Peak data per page | 3,795 B | 3,003 B | 3,224 B |

The last column differs only in `mvcc.MaxPatchCount`. The bytes are a clear gain. The CPU gain is within the noise.

- Wrong guess: that one patch would beat three, since each further block costs 20 to 30 µs to decode. Following chains is only 1.2% of a store's CPU in the conditional write, and encoding 0.6%. Finding the newest version is 5.6%.
- Settled data grew, probably because less garbage leaves more partitions below the threshold of a collection, in their young encoding. With the later collection policy it is 1,979 bytes.
- Cold data was not measured. There each patch in another run is one more disk read.

## Claims

A claim carried both the new and the indexed version. The store now encodes a row's further cells against its first (`dd918ac`). Reusing the stored patch would save that encoding, but fits only if exactly one version is unindexed, and would pass through every layer of a read.

## Tests

The engine's model tests write patches among copies, deletions, collections and prunings. Each of these defects made them fail: a pruning that uses the expanding filter; a kept patch that does not keep its base; a base that is dropped although a copy refers to it. `TestQuarantinedPageKeepsItsIndexedPatchBelowTheSafePoint` covers the last case in a cluster.
