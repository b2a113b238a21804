# Full disks of coordinators are not reported

**Who found it:** a model testing full disks.

**How it showed:** with all coordinators' disks full, `status`, `/readyz` and the log showed nothing.

**Cause:** only stores reported their space.

**Fix:** a coordinator below its reserve has a warning in `status`, `/readyz` and its log, and the state `disk_full` in `events`. It stays ready, since it still serves from its headroom.

**Test:** `TestStatusNamesCoordinatorWithFullDisk`.

**Cost:** none.
