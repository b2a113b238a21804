# A current directory is refused after a start on an old copy

**Who found it:** a model reading the recovery code.

**How it showed:** in a test, three stores were started on old copies, and a store exited as it must. With the current directories back, all three exited with `lacks writes`.

**Cause:** a run on a copy registers a new incarnation before its recovery fails. The current directory then lacks that incarnation, and counts as old.

**At first not fixed.** The registration would have to wait for the first recovered replica, and still precede every vote of that run. That changes the order on which the restart proof rests. No code was tried.

**Fix:** stores [have no incarnations any more](../decisions/recovery-from-registry.md). A run on a refused copy commits nothing, and so leaves no trace.

**Test:** `TestCurrentDirectoriesServeAfterAllCopiesWereRefused`.
