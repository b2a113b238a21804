# `export` deleted an edited view

**Found by** a model testing the fixes of backups and exports.

**Symptom.** After a field was added to each row of `domains.jsonl`, the next export deleted that file, with no message and no copy.

**Cause.** To accept a directory into which v0.4.0 had exported, a view that differed from its record made the record count as outdated.

**Fix.** Each view that differs from an existing record is kept as `.replaced-…`.

**Test.** `TestExportKeepsCopyOfEditedView`.

**Cost.** After an export by v0.4.0 in between, the next one copies the changed views once.
