# One corrupt member costs the rest of a file without shared IDs

**Found** by a model that tested the fixes of crawl input. One corrupt gzip member of a Heritrix, ArchiveWeb.page or WAT file gets the rest rejected. Earlier releases read it. This is a cost of [the fix against forged pages](bug-known-crawled-warc-forges-pages.md), and [no rule avoids it](../decisions/warc-ambiguous-input.md).

**Cause.** No later record shares a random ID with one from before the damage.

| Option | Why not |
|---|---|
| Trust members that are intact up to the end of the file | A corrupt download that is cut after one of its own members has the same shape: a corrupt member, then intact ones up to the end. `TestRejectedRestNamesItsFirstIntactRecord` builds that file. It takes two faults in one record, but a power failure can leave both a hole and a cut. |
| Trust members beyond the damaged record's `Content-Length` | The header is lost in the reported cases, and unverified in others. |
| Trust the length in the trailer before a member | A site can guess it. |

**Change.** The rejection names the first intact member with a record, from which an operator can ingest the rest with `tail`.

**Test.** `TestRecordsWithoutSharedIDAfterCorruptMember` checks that offset.

## WAT files

A later model found a secret that WAT records do share: the envelope repeats the crawler's `WARC-Warcinfo-ID`. The search now parses the envelope of each candidate, and resumes at one that has an ID of the envelope before the damage. A plain search of the block would be unsafe, since a forged header can extend its block over a real record. `TestWATResumesAtEnvelopeWithKnownID` shows both. Damage before the first envelope still costs the rest.

Heritrix and ArchiveWeb.page have no such ID. Their damaged file can be byte for byte a corrupt download that is cut after one of its own members, so no rule reads the one and refuses the other. `TestOverwrittenMemberHasBytesOfCutDownload` builds both files, and checks that they are equal. Damage that leaves most of a member, such as one flipped bit, does not make them equal. A search for that bit could restore the member, but decodes it once for each of its bits, and was not built.
