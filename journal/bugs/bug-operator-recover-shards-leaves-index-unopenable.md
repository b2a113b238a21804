# No gateway or worker could start after the suffix list was lost

**Found by** a model testing the operator's tools. A shard boundary lay between the two cells of the metadata, and `recover-shards` lost only the suffix list. Every node then exited with "no suffix list is stored".

**Cause.** The metadata was recreated only as a whole, if the schema version was absent. In the opposite case that overwrote a suffix list that had survived.

**Fix.** Each missing cell gets its default, with a warning. If the default list differs from the lost one, `verify --repair` corrects the domains.

**Test.** `TestOpenRecreatesOnlyTheLostMetadata`. The fix has no cost.
