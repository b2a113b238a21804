# An upgraded index lists PDFs as `gone`

**Who found it:** a model testing the views.

**How it showed:** `top urls --state gone` had working PDFs, also after a replay.

**Cause:** a tombstone of v0.3.0 has the encoding of `gone`, which won the tie against `non_html`.

**Fix:** `non_html` wins that tie. An old tombstone holds no reason, so only a replay or a crawl can correct it.

A new encoding for an explicit `gone` was rejected. v0.4.0 stored its explicit ones in the old form, so their order would change anyway, and an export would turn each old tombstone into an explicit one.

**Test:** `TestReplayCorrectsReasonOfEarlierTombstone`, `TestUpgradeFromSchemaVersion2KeepsTombstonesAndRedirects`.

**Cost:** a documented tie has another winner. It is not gated: no bytes change, and either deletion is valid for both releases. While gateways of both run, the last one to get such a pair decides.
