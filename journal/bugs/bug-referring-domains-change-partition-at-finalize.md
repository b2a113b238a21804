# Rows of referring_domains change their feed partition at an upgrade

**Found by** a model reading [the fix that puts a domain into one partition](bug-views-domain-row-split-across-feed-partitions.md).

**Symptom.** After `upgrade finalize`, a row's events are in another partition. A consumer with one store for each partition keeps a stale row. With a shared store, a slower consumer of the former partition can overwrite a newer value. The test shows the move; these two effects follow by reasoning.

**Cause.** That fix changes the partition rule at one timestamp, and consumers cross it independently.

**Open.** No fix was implemented. A removal event in the former partition would delete the row from a shared store. Keeping the old rule on upgraded clusters would keep the split domains there. A copy that starts from an export after `upgrade finalize` is right.

**Test.** `TestReferrerCountKeepsItsPartitionAcrossUpgrade`, marked as expected to fail.
