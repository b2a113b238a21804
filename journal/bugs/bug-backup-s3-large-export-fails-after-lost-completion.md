# An S3 export of several segments fails after a lost response

**Who found it:** a model testing backups.

**How it showed:** `file does not exist` for an object that was complete.

**Cause:** `AppendStaged` dropped the nonce by which a repeated completion recognizes its object.

**Fix:** it keeps the nonce.

**Test:** `TestS3UploadOfSeveralAppendsSurvivesLostCompletion`.

**Cost:** none.
