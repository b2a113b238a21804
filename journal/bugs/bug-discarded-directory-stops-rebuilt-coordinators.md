# A discarded directory of a current store stops the rebuilt coordinators

**Who found it:** a model fixing [the order of two rebuilds](bug-later-rebuild-from-copies-counts-as-superseded.md).

**How it showed:** a rebuild was repeated, and then discarded for a rebuild from earlier copies. One store restarted on its discarded directory. The coordinator exited with `the stores follow a rebuilt coordinator group`, in 40 of 40 runs in virtual time. One wrong disk must not stop the cluster. The error also told the operator to delete the current coordinator's directory.

**Cause:** the discarded directory has a greater generation, and the node ID of a current member. `CheckOmittedStore` refuses only node IDs that are fenced or unknown, so the group counts as superseded.

**Fix:** a discarded directory reports with the first heartbeat of its store, whereas a store that runs has been admitted by another group. So the coordinators refuse a starting store whose rebuild does not descend from theirs, and exit only for one that runs. Their exit message no longer says to delete the directory: it is obsolete only if the other group runs.

**Cost:** a current store exits if it starts with the addresses of coordinators that a rebuild from earlier copies has replaced. Its error says to stop those.

**Open:** `discarded-directory-stops-coordinators`. A directory whose discarded rebuild has continued the group's own history still stops the group, as does any rebuilt directory for a group that was never rebuilt. Each looks like a valid rebuild whose stores restart. No fix was tried. Both cases were shown in tests, and not on real processes.

**Tests:** `TestDiscardedDirectoryOfCurrentStoreStopsNoCoordinator` fails without the fix. `TestRunningStoreOfSeparateBranchStopsCoordinators` covers the exit. `TestDirectoryOfDiscardedSuccessorStopsNoCoordinator` has both open cases, marked as expected to fail. It also checks that the service resumes with the store's current directory and a restart of the coordinator.

**Ended in v0.6.0,** in which [every recovery creates a new cluster](../decisions/recovery-as-new-cluster.md). `test/replication/recovery` has this trigger.
