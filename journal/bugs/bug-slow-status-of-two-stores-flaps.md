# The slow status of two severely delayed stores flaps under a light load

**Found by** a model testing slow disks, in 1 of 3 runs.

**Symptom.** Two of six stores had fsyncs of 300 ms. Their slow status changed 22 times in 40 s, and an ingest took up to 3.0 s instead of 1.1 s.

**Cause.** The median of the fsyncs omits idle stores. While the other copyset is idle, the two are the median, so their delay is not severe, and they get leaders again.

**Fix.** The median counts each slow store as undelayed, so a slow store is compared with the others. Counting the last fsync of an idle store would have made every active store an outlier when a shared disk becomes slow. Omitting the slow stores failed a test with three stores: the median of the other two was the delayed one.

**Test.** `TestSeverelyDelayedStoresStaySlowWhileOthersAreIdle`.
