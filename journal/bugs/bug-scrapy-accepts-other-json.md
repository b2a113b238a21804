# Scrapy exited with 0 after another service's 200

**Found** as a lead by a model that tested the fixes of crawl input, and reproduced by the test below.

**Cause.** JSON without the fields of an ingest result raised an error that dropped only the item.

**Fix.** The pipeline checks the fields, and otherwise closes the spider with `cutwater_failed`.

**Test.** `test_json_of_another_service_fails_spider` in `test/clients/test_scrapy_pipeline.py`. The mock gateway there now answers with an ingest result instead of `{}`.

**Cost.** None.
