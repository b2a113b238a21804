# An intact GET was skipped because another fetch spanned an interval boundary

**Found by** a model testing crawl input.

**Symptom.** In a file without IDs, the response of 10:15 was `request_missing`, because an earlier pair was dated 09:59:59 and 10:00:00.

**Cause.** Requests and responses were counted in three fixed intervals, so a pair across the outer edge contributed only its response.

**Fix.** If that count is short, the index looks for a range of intervals around the response whose responses outnumber the requests in it and its two neighbors. Only then is a request missing. Carrying over the surplus of one more interval was not enough for a URL whose every fetch spans a boundary.

**Tests.** `TestPairingOfIntactFilesWithoutLinks`.
