# `block` succeeded while quarantined pages kept the blocked links

**Found by** a model reproducing a documented suspicion. With a blocked page and a page that linked to it both quarantined, `block` exited with 0 and both links still counted.

**Cause.** A sweep does not wait for quarantined pages, and never asked whether it had notified one.

**Fix.** If it has passed over any quarantined page, the sweep reads its ranges again before it ends, and fails with the pages that its change has not reached. The block stays `applying` or `removing`, and a gateway completes it after the repair. The stores' list of quarantined rows cannot decide this, since it has only 20 of each shard. Failing for every quarantined page, as `wait` does, would let one unrelated page stop all takedowns from completing.

**Test.** `TestBlockChangeFailsOnlyForAffectedQuarantinedPages`.

**Cost.** A second scan of the block's ranges, only while a page is quarantined. Gateways repeat it until the page is repaired.
