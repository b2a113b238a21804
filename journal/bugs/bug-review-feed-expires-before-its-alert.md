# A feed expires for disk space before its alert fires

**Who found it:** a model reviewing the alerts.

**How it showed:** a named feed expired with `disk_space` while `CutwaterFeedLagging` was pending.

**Cause:** the alert needs its condition for a minute, and the collector waited for nothing.

**Fix:** a feed yields to a disk only after the alert's condition, a lag past the retention beside a low disk, has held for 3 minutes.

**Test:** `TestOnlyOlderFeedExpiresWhenLowDiskFills`, which used to expect an immediate expiry.

**Cost:** a disk that fills quickly can refuse writes for up to 3 minutes longer. A change of the coordinators' leader restarts that time.
