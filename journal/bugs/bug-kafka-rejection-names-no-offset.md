# The Kafka example named no offset for a rejected message

**Found by** a model reviewing the examples.

**Symptom.** It committed the offset past an invalid message, whose report had only a line number of the pipe. No guide said how to rewind after a restore.

**Cause.** The messages of `ingest` went to stderr unchanged.

**Fix.** The example reads them from the same pipe as the acks, and replaces each line number by the partition and offset. It still passes an invalid message, which no retry could commit. The guide has the rewind.

**Tests.** `test_rejection_names_partition_and_offset`.
