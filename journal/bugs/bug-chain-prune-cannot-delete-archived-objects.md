# Prune cannot remove objects of an archive storage class

**Who found it:** a model testing the fixes of backups.

**How it showed:** behind a proxy that gives the error of AWS, prune stopped with `InvalidObjectState`.

**Cause:** a conditional deletion learned the ETag from a GET.

**Fix:** it falls back to HEAD after that error.

**Test:** `TestS3RemovesArchivedObject`. AWS itself was not run.

**Cost:** one more request for each archived object.
