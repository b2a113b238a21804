# `expire` hung on an exhausted disk with a backlog

**Found by** a model testing full disks.

**Symptom.** With one live page that exhausted disks refused to index, `expire` deleted its first step and then waited without a message. 16,809 of 24,999 pages stayed.

**Cause.** Each step waited for the watermark, which the refused page held back until the deletions would have freed space.

**Fix.** While a full disk blocks rows, a step also compares the source and indexed cells of its own deletions, and ends once they are equal. Rows that wait for an unavailable shard still hold it back, because the step would [raise the gateway's floor above their locks](bug-query-after-block-waits-for-older-lock.md).

**Test.** `TestExpiryFinishesBesideBacklogOfExhaustedDisk`.

**Cost.** In that state a step reads its unindexed rows every 250 ms. [`block` had the same fault](bug-block-waits-on-exhausted-disk.md).
