# A file lost revision and noindex when Polars rewrote it

**Found by** a model testing crawl input.

**Symptom.** Fields that first appeared after line 100 were dropped, and `ingest` exited with 0.

**Cause.** Polars infers its columns from 100 lines. The fields are gone before Cutwater reads the file.

**Fix.** The manual lists `infer_schema_length=None` among the precautions.

**Tests.** `test_polars_rewrite_keeps_late_fields`.
