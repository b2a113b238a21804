# The timeout of observer.Wait sometimes omitted its cause

**Found by** `TestWaitIgnoresProgressFromBeforeItsCall`, which failed in 1 of 100 runs.

**Symptom.** The error named neither the backfill nor the backlog.

**Cause.** A poll that the deadline interrupted replaced the last progress by an empty one.

**Fix.** Only a successful poll replaces it.

**Test.** The same one, unchanged. It does not force that interleaving.
