# A damaged log stops its coordinator

**Status:** open.

**Who found it:** a model fixing the [same bug of stores](bug-damaged-log-stops-store.md).

**How it shows:** a coordinator with a damaged log record exits at every start. The other two keep serving, and nothing is lost. The operator must give it an empty directory.

**Cause:** only a store replaces its log.

**No fix was built.** A store first has its shards commit without it, and afterward reads its bounds from the coordinators' registry. A coordinator needs another proof that its group is current without it, or an automatic deletion could destroy the last copy of a commit.

**Test:** `TestCoordinatorStartsWithDamagedLog` is marked as expected to fail.
