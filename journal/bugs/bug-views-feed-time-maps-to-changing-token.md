# The token of a past feed time changed

**Who found it:** a model testing the views and feeds.

**How it showed:** the coordinators' clocks were 2 s behind, and a consumer read the window `until_time=T`. They then fell 6 s further behind, and it read `since_time=T`. Both windows had the same 5 links, in 3 of 3 runs.

**Cause:** the fix of [`since_time` after a clock step](bug-record-since-time-omits-later-commits.md) stored one greatest lag for each period, and raised it for times that had already been resolved.

**Fix:** that fix is undone. A time is again shifted into a timestamp, which depends on no state.

**Not built:** immutable periods. A leader notices a lag only afterwards, and its successor later still, so the mapping of recent times would not be final. The coordinators would have to commit a bound below which it is, and feeds would have to wait for that.

**Cost:** `since-time-omits-commits-after-clock-step` is open again. Its window is shifted, but adjacent windows neither overlap nor leave a gap.

**Test:** `TestFeedTimeKeepsItsTokenWhileClockFallsBehind`.
