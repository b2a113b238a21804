# One rebooted coordinator ended the timeline

**Found** by a model testing replication. All three coordinators restarted, one after a reboot, and tokens got 410.

**Cause.** A coordinator without a replica yet reported that it had no proof. The rebooted leader read that cached response at its election.

**Fix.** The response has a third value, for a replica that is starting. A leader without a proof asks its peers again, until their responses decide the result. After 1.5 s without one it starts a timeline, which is the safe result.

**Cost.** Such a leader serves up to 1.5 s later if a deciding peer is down.

**Tests.** `TestTimelineContinuesIfOneCoordinatorHasRebooted`.
