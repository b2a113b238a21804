# The notifications of several observers filled the disks

**Who found it:** a model checking [the fix for one observer](bug-large6-admitted-transaction-exhausts-disk-reserve.md).

**How it showed:** with four observers of a column, one transaction of 450,000 rows was admitted and filled the disks, in one run of one.

**Cause:** admission counted each row key once. A checkpoint stores it for each observer.

**Fix:** each prewrite states the row count and key bytes of each column in its whole transaction. The store adds a notification for each of its observers. The list has at most 32 columns, and one entry for all others, which counts for any observer without an entry. Extrapolating from the rows of one prewrite was rejected: the first to arrive may have no observed row.

**Tests:** `TestDiskAdmissionCountsNotificationsOfEachObserver`, `TestDiskAdmissionCountsNotificationsOfUnlistedColumn`. The case on real disks was not run again.

**Cost:** a protocol field, and one more pass of the client over the mutations of a transaction of 4 KiB or more, which was not timed. A transaction with over 32 columns can be overestimated.
