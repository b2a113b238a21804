# A checkpoint of an earlier release skipped valid records

**Found** by a model testing upgrades. 600 lines were neither sent nor rejected.

**Cause.** An entry is a count of records, and releases count indented objects and damage differently.

**Fix.** Each entry has a `reader_version`, and others are ignored. That also discards the wrong entries of [rewritten files](bug-clients-checkpoint-skips-rewritten-file.md).

**Test.** `TestProgressOfEarlierReleaseIsIgnored`.

**Cost.** The first run after the upgrade sends every file again.
