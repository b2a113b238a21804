# With five replicas, two stores that were restored with their memory lost commits

**Who found it:** a model testing the [commit registry](../decisions/commit-registry.md).

**How it showed:** one of five stores was stopped, and two others were copied with their restart records. After a confirmed ingest, the two returned to their copies and elected a leader with the stopped store. The page was lost, without an error.

**Cause:** a leader skipped the registration once one voter more than a quorum had the entry. Those four share only two replicas with an electing quorum, and two of five are a minority, which may be rolled back.

**Fix:** the registration is skipped only if all voters have the entry. Nothing changes for up to four voters.

**Test:** `TestRestoredMinorityOfFiveReplicasElectsNoLeaderThatLacksCommits`.

**Cost:** with five or more replicas, a commit waits up to 25 ms for the slowest, and takes a write of the coordinators while any one is down or slow. That was not measured.
