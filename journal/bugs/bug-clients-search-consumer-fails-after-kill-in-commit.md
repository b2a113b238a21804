# The search consumer could not restart after a kill during a commit

**Found by** a model testing the search example.

**Symptom.** Every start failed with `FileAlreadyExists`.

**Cause.** tantivy chose the name of the deletion file that the unfinished commit had left.

**Fix.** The consumer removes unused files after it opens the writer.

**Tests.** `test_search_consumer_starts_after_kill_in_commit`.
