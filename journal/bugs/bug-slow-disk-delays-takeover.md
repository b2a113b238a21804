# A slow disk sometimes delays the views for over 5 s

**Open,** as `slow-disk-delays-takeover`.

**Test.** `TestStoreGetsSlowDisk`, marked as expected to fail, gives one of three stores log syncs of 500 ms under a steady load in virtual time. It requires that all changes from 5 s later on are observed within 2 s. In 30 runs that took 2.6 to 2.9 s in 22, up to 4.4 s in three, and 5.5 to 6.9 s in five. Nothing was lost.

**Cause:** not established. A store must be an outlier for 3 s without interruption, so one low sample would restart the detection.
