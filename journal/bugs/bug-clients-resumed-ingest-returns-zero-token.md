# The token of a resumed ingest did not cover its input

**Found by** a model testing the commands.

**Symptom.** `ingest --checkpoint --json` printed the token `0`, with which a query did not wait.

**Cause.** The token came only from the batches of the last run.

**Fix.** It is at least the checkpoint file's token.

**Tests.** `TestTokenOfResumedLoadCoversEarlierRuns`.
