# After a backward clock step, `since_time` omits later changes

**Who found it:** a model checking histories of requests.

**How it showed:** the clock of the coordinators' leader stepped back by 10 s. A feed since a client's time T then returned 200 without 8 of 8 pages that were sent after T, in 3 of 3 runs.

**Cause:** `getFeedPosition` converts T to a timestamp by a shift. After the step, timestamps stay at the instant of the step until the clock has caught up.

**Status:** open, as `since-time-omits-commits-after-clock-step`. No fix was tried. Advancing by the monotonic clock would cover a step within a term, but would keep timestamps ahead for good after a fast clock is corrected. It would not cover a leader whose clock is behind from the start. Checkpoints are not affected.

**Test:** `TestFeedSinceTimeHasLaterPageAfterBackwardClockStep`, whose first half is the control.
