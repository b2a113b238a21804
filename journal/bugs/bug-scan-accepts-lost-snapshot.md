# A scan accepted a snapshot that a rollback had lost

**How it showed:** all coordinators and stores rebooted on a copy while a gateway kept running. `/v1/scan` at a lost snapshot gave 10 entries instead of 50.

**Cause:** each handler had to check its snapshot again after reading. [The fix for queries](bug-surviving-gateway-accepts-lost-snapshot.md) added that to `readViews`, which the scan does not use.

**Fix:** a handler can get a [token](../decisions/tokens.md) only through a call that checks and records it. The dispatcher checks the recorded tokens again before each response, and before each write of a stream. A snapshot that was opened from a token also checks it after each read.

**Test:** `TestLostTokenIsRejectedAfterUndetectedRollback`.
