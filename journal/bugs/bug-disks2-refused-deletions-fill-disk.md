# Repeating refused deletions kept them refused, and filled the disk

**Who found it:** a model testing the fix in [bug-disks-deletions-stall-full-disk.md](bug-disks-deletions-stall-full-disk.md).

**How it showed:** a store had 26 MiB free and a retention of 5 s. A request of 1,500 deletions got 429, and was repeated once a second. It was refused for all 45 s. Each attempt added about 85 KiB above the safe point, and the disk fell to 18 MiB, where it takes no deletion.

**Cause:** a refused deletion is tried once more in a transaction of its own. After any failed prewrite, the client recorded a rollback at the primary row. That record passes no admission, and counts against the step of deletions, so the retries alone kept the step from ending. Every other transaction that a full disk or a backlog refused stored one too.

**Fix:** the client records no rollback if the primary row's only prewrite was refused at admission. That row then has no lock, and none is on its way. It still releases the other rows. After a repeated prewrite it records the rollback as before, since an unanswered request may have taken the lock. Safety does not depend on the record, because the commit is never sent.

**Tests:** `TestTransactionRefusedAtAdmissionStoresNothing` and `TestPrimaryRefusedAfterUnansweredPrewriteIsRolledBack`. In the original case, the request was admitted after 7 s, and the disk stayed at 25 MiB, in one run.

**Cost:** if the client fails to release another row of such a transaction, that lock stays until its TTL of 2 s ends, instead of until its first check.
