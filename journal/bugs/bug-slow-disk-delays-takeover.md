# A slow disk sometimes delayed the views for over 5 s

**Test.** `TestStoreGetsSlowDisk` gives one of three stores log syncs of 500 ms under a steady load in virtual time. It requires that all changes from 5 s later on are observed within 2 s. In 30 runs that took 2.6 to 2.9 s in 22, up to 4.4 s in three, and 5.5 to 6.9 s in five. Nothing was lost.

**Cause.** The balancer had planned a transfer to that store before it was slow. The transfer was repeated for 10 s, and each attempt blocked its shard for a second. The first guess, that one low sample restarted the detection, was wrong.

**Fix.** The balancer cancels such a transfer. Heartbeats also have the mean fsync, by which a store is slow after 1 s instead of 3. Two mistakes delayed that at first: the fsyncs of the healthy stores counted as no sample if they took under a microsecond, or if a heartbeat closely followed another. The slow store was then its own median.

With the mean alone, 18 of 20 runs took at most 2.2 s, and two took 9.5 s. With everything, 15 runs took 0.1 to 1.3 s.

**Limit.** A mean under 25 ms makes no store slow. On 30 separate machines the median store had 1 ms, and one with 58% steal time had 7 ms. Moving its leaders was not tried.
