# Status hid a quarantined ranking bucket

**Found by** a model testing the operator's tools.

**How it showed.** `wait` failed, but `status` showed no quarantine and no error. After a gateway's restart it showed `ranking complete`.

**Cause.** The status excluded the observer `ranking`, and printed the state where the gateway knew no watermark.

**Fix.** The status lists that observer while it has blocked rows. Each observer's status has the error of one such row. An unknown lag is printed as `lag unknown`.

**Test.** `TestStatusNamesQuarantinedRankingBucket`.

**Reproduction:** the script was adapted to cause the quarantine by writing the byte `0xff` to the cell `xd`/`example.org`/`v` instead of undoing a commit, with its checks unchanged.
