# Exports and feeds of large pages exceed a gateway's memory

**Who found it:** a model testing limits under load.

**How it showed:** with pages of 16 MiB, ten exports of `pages.parquet` took a gateway with `--memory=1GiB` to 2 GiB, and six feeds to 1.6 GiB. Each was run once.

**Cause:** a stream reserves 24 or 16 MiB, and each of its eight goroutines holds a whole page, decoded and encoded.

**Fix:** none yet. A page's size is known only after it is decoded. Waiting then retains it, and a refusal cuts a response that has begun. The scan must report the size before it decodes.

**Test:** `TestExportReservesMemoryForLargePage`, which is expected to fail.

**Cost:** none.
