# Ordinary WARC files lost pages

**Found** by a model that rebuilt faults which crawlers have reported in public. Most came from the rules against [forged records](bug-known-crawled-warc-forges-pages.md), which treated any irregularity as damage.

| Input | Pages before, after | Cause | Fix | Test |
|---|---|---|---|---|
| A zero byte after each response, from StormCrawler | 1, 10 | Zeros counted as damage. | They are padding. | `TestZerosAfterIntactRecordsArePadding` |
| A corrupt member, and version 7 UUIDs | 1, 9 | Only version 4 counted as random. | Both do. | `TestReadingResumesAtVersion7UUID` |
| An extract without requests, joined to a file with them | 0, 10 | One request applied to the whole stream. | Each `warcinfo` starts a file. | `TestPairing` |
| 206 with the whole range, from Marginalia | 0, 10 | Every 206 was skipped. | It is a 200. | `TestPartialContentIsPageOnlyIfItsRangeIsComplete` |
| A length that is 3 too small | 1, 9 | Only an ID ended the damage. | So does a confirmed end within 64 bytes. | `TestSmallLengthErrorCostsAtMostItsRecord` |
| Stale block digests from warcio, in zstd without checksums | 0, 10 | The payload digest was not tried. | Either digest suffices. | `TestMatchingPayloadDigestOverridesStaleBlockDigest` |
| A last response without its request | 9, 10 with the flag | Nothing accepted it. | `--assume-get` | `TestReportedOverrideAppliesDespiteCheckpoint` |
| Bodies edited with warcio | 1, 10 with the flag | The same | `--ignore-digests` | `TestEditedBodiesNeedIgnoredDigests` |
| A gzip member truncated in its WARC header, then appended members | 1, 4 | Only an ID ended the damage. | No payload has started, so the next member is the crawler's. | `TestMembersAppendedToTruncatedHeaderAreRead` |

## Rejected options

| Option | Counterexample |
|---|---|
| Skip any number of zeros | A hole overwrites a download's header, up to a record in its payload: `TestZerosThatOverwriteHeaderForgeNoPage`. No header fits in 128 bytes. |
| Resume at any terminator near the declared end | The middle of the file is lost: `TestUnconfirmedRecordEndNearDeclaredEndForgesNoPage`. |
| Resume at the next member after any wrong length | A record can span members, so that member can start in a payload. |
| Resume after a truncated header in plain input too | A lost range that starts in a header and ends anywhere in a padded payload has the same bytes. In gzip it would have to end exactly at a member. |
| Accept the digest of the decompressed body | Decoders ignore trailing bytes, so it does not confirm the end of the block. |

`FuzzPayloadForgesNoPage` combines wrong lengths, truncation and arbitrary bytes around forged records.
