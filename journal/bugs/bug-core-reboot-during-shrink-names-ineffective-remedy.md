# After a reboot during a shrink, the named remedy has no effect

**Who found it:** a model testing the core.

**How it showed:** one of three remaining coordinators rebooted during a shrink from five, and nothing committed. Its message asked for the stopped members. Starting them changed nothing, and the only other advice was `--accept-data-loss`.

**Cause:** a coordinator addresses only the peers in its own `--coordinators`, which no longer had those voters.

**Fix:** the message and the manual say to restart the coordinators with the former list as well. That loses nothing, and the shrink can then be repeated.

**Not built:** polling the address from which an unlisted voter calls. The quorums of witnesses are counted over the list, so a peer outside it would change the proof that a disk is current. The operator must start the stopped members in either case.

**Test:** `TestRebootDuringShrinkNamesFormerList` requires the message, and follows it.
