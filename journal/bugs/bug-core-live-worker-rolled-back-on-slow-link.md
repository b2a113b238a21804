# A live worker on a slow link is rolled back without end

**Who found it:** a model testing the transactions.

**How it showed:** at 20 Mbit/s a worker never indexed a page with 20,000 links. The stores rolled back each of its transactions.

**Cause:** keep-alives and claim renewals shared one queue and connection with the prewrites. Besides, a keep-alive had no effect until the primary lock had arrived, which may be after 2 s of other prewrites.

**Fix:** renewals have a connection of their own. A leader remembers a keep-alive without a lock for one TTL, and until then does not give up the primary lock. Locking the primary first was the alternative: it adds a round trip to every commit.

**Test:** `TestLiveTransactionOnSlowLinkIsNotRolledBack`, `TestKeepAliveBeforePrimaryLockDelaysRollbackByOneTTL`.

**Cost:** one more connection to each store at which a client holds a primary lock or a claim for over 500 ms. Locking is still limited to 30 s.
