# An `expire` without deletions made default queries wait

**Found by** a model testing progress under faults.

**Symptom.** A worker died with the only store of its primary row. Default queries of the page that it had locked answered until an `expire` deleted nothing, and then got 504.

**Cause.** Each step raised the gateway's floor to the present, and so above the lock.

**Fix.** A step raises the floor only to the latest commit that indexed one of its deletions, which is the timestamp of that page's indexed cell. Earlier tombstones count too, since the step may be the retry of one whose response was lost.

**Test.** `TestExpiryRaisesFloorOnlyToItsDeletions`.

**Cost.** A step reads two cell headers for each of its deletions and earlier tombstones. A deletion that is indexed after the lock was taken [still made queries wait](bug-query-after-block-waits-for-older-lock.md).
