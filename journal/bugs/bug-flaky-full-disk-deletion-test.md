# `TestFullDiskRejectsDeletionOfUnknownURL` fails under load

**Who found it:** the test, once, on a busy machine.

**How it showed:** the store accepted a write after it had refused one for its full disk.

**Cause:** the test took the first refusal for the lasting one. The disk budget reads the free space before it measures the capacity. In between, it compares 100 MiB with the reserve of the former, large disk, and the store refuses by itself. With the new reserve, it refuses only once the coordinators' disk quota has arrived. The early refusal is safe, so the product is unchanged.

**Fix:** `waitForDiskRefusal` first waits until each store reports a full disk and the new reserve. No assertion changed.

**Test:** with temporary sleeps of 50 ms between the two measurements and of 100 ms after the first refusal, the test failed in 4 of 4 runs with the same message, and in 0 of 4 after the fix.
