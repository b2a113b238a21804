# One S3 key with a control character made its prefix unreadable

**Found by** a model testing the clients, with MinIO. v0.4.0 has the bug too.

**Symptom.** An unrelated object had U+0001 in its key. `ingest` of the prefix retried the listing, and failed with "the response has status 200 and no result".

**Cause.** XML 1.0 cannot represent that character, and the listing did not request `encoding-type=url`.

**Fix.** The listing requests it, and decodes keys and prefixes if the response confirms the encoding. Backups and exports use the same listing.

**Tests.** `TestS3ListingKeepsSpecialCharactersOfKeys`, which fails without the fix, and `TestKeysAreNotDecodedIfServerIgnoresEncoding`. Only MinIO was tested.
