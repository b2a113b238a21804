# `revert` advises `--restart` although nothing was stored

**Who found it:** a model reading the code.

**How it showed:** once, at a reboot of all coordinators. Seven further reboots did not reproduce it.

**Cause:** by the code, the timeline of the new start snapshot ended before its checkpoint, which reads as a snapshot that is too old.

**Fix:** the job takes a new start snapshot in that case.

**Test:** none forces that interleaving.

**Cost:** none.
