# While one of five coordinators was down, a replaced one stayed a voter

**Found by** a model testing replication. With two of five lost and one replaced, the next failure ended the quorum for good.

**Cause.** No member counted as lost while any address was down, but the replacement was promoted all the same. The group kept six voters, and needed four.

**Fix.** Of more members than addresses, one was not last seen at any address, and the leader removes it. A leader that has restarted since may pick the member that is only down. That is safe, as any removal through the log is: the member is added again when it returns, and the other is then known to be lost. Replicated addresses would avoid the wrong pick, but a cluster of 997f42e has none, and must heal too.

**Tests.** `TestReplacedCoordinatorIsRemovedWhileAnotherIsDown` and `TestSurplusCoordinatorVoterIsRemovedAfterRestart`.

**Cost.** A member that was picked wrongly cannot vote until a leader has added it again.
