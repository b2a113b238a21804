# `export` succeeded during an incomplete restore

**Found by** a model testing the operator's tools.

**How it showed.** After partition 1 of 2, `export` exited with 0 and had 38,460 inlinks and none of 1,049 pages.

**Cause.** A restoring shard had a list of refused requests, which lacked the bulk scan. It also lacked the removal of an observer, which the restore's last step could undo.

**Fix.** The shard lists the requests that it allows. A bulk scan, a backup chunk or a check for emptiness is repeated if the restore's state changes while it runs.

**Test.** `TestIncompleteRestoreRefusesExportsAndObserverRemovals`.

**Cost.** `remove-observer` is unavailable during a restore.
