# After a backward clock step, `since_time` omits later changes

**Who found it:** a model checking histories of requests.

**How it showed:** the clock of the coordinators' leader stepped back by 10 s. A feed since a client's time T then returned 200 without 8 of 8 pages that were sent after T, in 3 of 3 runs.

**Cause:** `getFeedPosition` converts T to a timestamp by a shift. After the step, timestamps stay at the instant of the step until the clock has caught up.

**Status:** open, as `since-time-omits-commits-after-clock-step`. Advancing by the monotonic clock would cover a step within a term, but would keep timestamps ahead for good after a fast clock is corrected. It would not cover a leader whose clock is behind from the start. Checkpoints are not affected.

**Failed attempt:** the leader stored the periods in which timestamps lagged the median of the nodes' clocks, and a time in one mapped to an earlier token. That [changed the tokens of past times](bug-views-feed-time-maps-to-changing-token.md), and [missed a step of most nodes](bug-views-since-time-omits-changes-after-shared-clock-step.md), so it was undone.

**Test:** `TestFeedSinceTimeHasLaterPageAfterBackwardClockStep`, whose first half is the control.
