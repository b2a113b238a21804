# The first increment ends the retention of its base

**Who found it:** a model testing backups.

**How it showed:** a second increment of one base failed after 66 s, despite `--retain-changes 24h`.

**Cause:** each increment advanced the chain's pin to its own snapshot.

**Fix:** the pin follows the newest backup by the retention, and its limit grows to last until that backup's retention ends. An increment with another retention starts its own pin, so the rule holds for branches that know nothing of each other.

**Test:** `TestPinKeepsEachBackupForItsRetention`.

**Cost:** the stores hold the old versions of a whole retention, not only of one interval. The lag alert of these pins moves to three quarters of the limit.

One feed for each backup would exceed the 64 feeds, and raise the expiry alert after each.
