# A transfer stays on a source with a slow link

**Who found it:** a model testing the fixes of transfers and full disks.

**How it showed:** a source's link dropped to 512 kbit/s, and it lost its leaders. The target still redirected the new leader to it, so a drain would have taken 12 more minutes.

**Cause:** [a source is awaited](bug-transfer-starts-again.md) while it makes any progress.

**Fix:** a source whose last chunk took 2 s or more is not awaited, so it yields at its next gap of 2 s.

**Test:** `TestSlowSourceYieldsToAnotherSender`.

**Cost:** a transfer at under about 128 KiB/s starts again if its leader changes. A faster source needed [a further fix](bug-observers2-transfer-stays-on-2mbit-source.md).

That fix and its tests were removed when [transfers got several sources](../decisions/build-once.md). `TestSecondSourceShortensTransferAndSlowSourceDoesNotKeepIt` now covers this.
