# A restore kept the notifications of a removed observer

**Symptom.** `TestRestoreAfterUnfinishedRemovalProcessesEveryRow` counted one run too many in about half of its runs, once `Register` began to [read all shards first](bug-upgraded-backfill-skips-rows-of-removed-observer.md).

**Cause.** A backup omits an observer whose removal has reached only some shards, but has its notifications in the others. A worker claims rows while it registers. So it could run such a notification first, and the backfill of the new registration then ran the row again. The slower registration only widened that race.

**Fix.** The last step of a restore drops the notifications of observers that the shard does not have.

**Test.** `TestRestoreDropsNotificationsOfUnregisteredObservers`.
