# The export fields of version 8 waited for the fill of the ranking views

**Who found it:** a model testing the version gates.

**How it showed:** after `upgrade finalize` during a fill, writes used version 8, but exports omitted its fields until the fill ended. Parquet files lacked stored revocations and digests.

**Cause:** one loop of the gateway runs the fill and reacts to a new cluster version, so it wrote `referrer_partition` only after the fill.

**Fix:** a change of the cluster version cancels the running steps, and the loop starts them again. The fill resumes from its cursors.

**Cost:** the fill is interrupted once. The fields still start only when a gateway has noticed the version, which it checks every 250 ms.

**Test:** `TestPageFieldsOfVersion8StartDuringRankingFill`.
