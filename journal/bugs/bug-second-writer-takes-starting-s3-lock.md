# A second writer took the lock of a starting writer at high latency

**Who found it:** a model testing the fixes of backups and exports.

**How it showed:** at round trips of 3 s and 5 s to S3, a second command took the lock, and the first failed. No file was damaged.

**Cause:** the first version of the lock always stated 8 s, and several round trips precede its first renewal.

**Fix:** that version states the duration for the round trip of the preceding read. A read that took over 1 s is repeated, so that slow credentials alone do not extend the lock.

**Test:** `TestS3FirstVersionOfLockCoversLatency`.

**Cost:** one more round trip at high latency.
