# Exports through two mounts lose a file

**Who found it:** a model that ran v0.5.0 on two FUSE mounts of one directory.

**How it showed:** in 3 of 10 pairs of concurrent exports, one exited with 0 and its file was absent.

**Cause:** the command took `flock` on the directory. NFS and FUSE forward the lock of a file to the server, but grant that of a directory locally. So both exports used the same staged files.

**Fix:** the lock is on the file `.cutwater-lock`. The file stays in the directory. Removing it would let two processes lock different files with that name, and a check of the name can be answered from a mount's cache.

**Test:** `TestLocalLockIsThatOfHiddenFile`. On two `bindfs` mounts, one export of each of ten pairs was rejected, and the other wrote all files. With v0.5.0, none of ten pairs left a file.
