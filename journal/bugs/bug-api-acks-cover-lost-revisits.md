# ingest --print-acks acknowledged revisits that it had dropped

**Found by** a model testing the clients.

**Symptom.** With a full `TMPDIR`, it printed 1200 although 300 pages were absent, and a consumer committed its offsets.

**Cause.** The last acknowledgement, which covers the records that wait for the end of the input, was unconditional.

**Fix.** It is omitted if the input could not be read to its end.

**Tests.** `TestRecordsThatAreLostWithTemporaryFileAreNotAcknowledged`.
