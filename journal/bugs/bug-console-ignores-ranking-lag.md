# The console called lagging ranking views healthy

**Found by** a model trying the console.

**Symptom.** With a ranking lag of 20 s it said "Healthy", and Search showed 1 external inlink for 9,000.

**Cause.** It never read `ranking_lag_ms`.

**Fix.** The badge, Search and Top warn of a lag over 10 s, and the badge of a fill. The freshness chart says that it covers the core views.

**Tests.** `TestConsoleReportsLaggingRankingViews`.
