# A search consumer that started during the ranking fill never worked

**Found by** a model testing the search example.

**Symptom.** Each start got `snapshot_too_old`.

**Cause.** It exported at the feed's checkpoint, which preceded the end of the fill, and which a repeated `create` keeps.

**Fix.** It exports at the snapshot of a fresh ranking query, which the client retries until the views are complete.

**Tests.** `test_search_consumer_does_not_export_at_checkpoint_of_existing_feed`.
