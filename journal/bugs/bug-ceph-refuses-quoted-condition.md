# Exports and backups fail on Ceph's gateway

**Who found it:** a model that ran v0.5.0 against other S3 servers.

**How it showed:** on Ceph 16.2.15, `backup` and `export` exited with 1 and `PreconditionFailed`. v0.4.0 had worked.

**Cause:** v0.5.0 made every overwrite conditional, and sent the entity tag with its quotes, as RFC 9110 requires. Ceph compares the header with the tag without quotes.

**Fix:** a write's condition has no quotes. MinIO and SeaweedFS accept that, and so does AWS, by [the reports of S3Mock's users](https://github.com/adobe/S3Mock/issues/2665). Before it writes anything, a command tries both conditions on an object with a new name. It refuses a server that ignores one, or that refuses a correct tag.

**Tests:** `TestS3ConditionsHaveNoQuotes` and `TestS3ServerWithoutConditionalWritesIsRefused`.
