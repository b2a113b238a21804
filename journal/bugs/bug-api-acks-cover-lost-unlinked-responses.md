# ingest --print-acks acknowledged unlinked responses that it had dropped

**Found by** a model testing the clients.

**Symptom.** With a full `TMPDIR`, it acknowledged 817 records and committed none.

**Cause.** That of [the lost revisits](bug-api-acks-cover-lost-revisits.md).

**Fix.** The same.

**Tests.** `TestRecordsThatAreLostWithTemporaryFileAreNotAcknowledged`.
