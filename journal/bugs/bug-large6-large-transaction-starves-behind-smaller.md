# A transaction that fits the disks starved behind smaller ones

**Who found it:** a model testing the latest fixes.

**How it showed:** on disks of 420 MiB, a transaction of 45 MB failed after 30 s, while about 430 younger ones of 1.1 MB committed.

**Cause:** the [disk reservations](bug-history4-large-transaction-exhausts-disk-reserve.md) recorded nothing about a waiting transaction, so younger ones kept taking the space that expired.

**Fix:** once its oldest waiting transaction has waited for 3 s, a store counts it against younger ones, until it is admitted or 3 s after its last prewrite. Reservations expire by time alone, so stores cannot wait for each other in a cycle.

A first version counted it at once. That delayed transactions which fit beside an ordinary short wait, and failed `TestConcurrentLargeTransactionsShareTheSpareDiskSpace`.

**Test:** `TestWaitingTransactionPrecedesYoungerOnes`.

**Cost:** on small disks, a waiting transaction can delay younger ones of 1 MiB or more for 3 s, even if its client has abandoned it.
