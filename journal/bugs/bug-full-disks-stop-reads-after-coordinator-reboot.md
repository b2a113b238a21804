# With no free byte on the stores, a reboot of all coordinators stopped fresh reads

**How it showed:** another program kept all store disks at 0 bytes free, and all coordinators rebooted. Fresh queries and backups then timed out until there was space. Nothing was lost.

**Cause:** the first timestamp waited for a limit above the clock, which the stores write to a new file. They had deleted their whole ballast at the first failed write, and the other program had taken that space too.

**Fix:** a write [releases only what it needs](../decisions/admission.md). With [tokens](../decisions/tokens.md), the oracle also no longer waits for the clock.

**Tests:** `TestCoordinatorsRebootWhileAnotherProgramKeepsAllStoreDisksFull` and `TestSmallWritesSucceedWhileAnotherProgramTakesAllFreeSpace`.
