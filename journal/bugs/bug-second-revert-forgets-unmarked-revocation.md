# A second revert ends the protection from `expire` if the first preceded `upgrade finalize`

**Who found it:** a model testing [the inheritance of the mark](bug-revert-second-revert-ends-protection-from-expire.md).

**How it showed:** a future-dated fetch was reverted at cluster version 7, and a correct fetch lost. After a second bad fetch and its revert, `expire` deleted the page, in 3 of 3 runs.

**Cause:** a revocation of version 7 has no mark. `expire` recognizes it by a revoked time after the commit of its cell, and the second revert writes a later cell.

**Partial fix:** after `upgrade finalize`, `revert --to` applies that comparison to the cell that it restores, and marks the new revocation.

**Cost:** if really unseen, the page expires only once the cutoff has passed the second revocation.

**Open:** a second revert before `upgrade finalize` writes the forms of v0.4.0, which have no mark. By reading the code, `revert --from-backup` is affected too: `StoredPage` has no commit timestamp. No fix of either was attempted.

**Tests:** `TestSecondRevertMarksRevocationFromBeforeFinalize` failed without the fix, and `TestSecondRevertDoesNotMarkPastRevocation` is its control. `TestExpiryKeepsRevertedPageAfterSecondRevertBeforeFinalize` is marked as expected to fail.
