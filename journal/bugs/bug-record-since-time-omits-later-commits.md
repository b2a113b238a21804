# After a backward clock step, `since_time` omits later changes

**Who found it:** a model checking histories of requests.

**How it showed:** the clock of the coordinators' leader stepped back by 10 s. A feed since a client's time T then returned 200 without 8 of 8 pages that were sent after T, in 3 of 3 runs.

**Cause:** `getFeedPosition` converts T to a timestamp by a shift. After the step, timestamps stay at the instant of the step until the clock has caught up.

**Fix:** the stores' heartbeats have their clocks. Twice a second, the leader compares a new timestamp with the median of those and its own. It stores each period in which timestamps lag by over 0.5 s, with the greatest lag. A time within such a period converts to a timestamp that is earlier by that lag, but not before the period. That also covers a leader whose clock is behind from the start. `until_time` converts alike, so that adjacent intervals still join.

| Rejected option | Drawback |
|---|---|
| Advancing timestamps by the monotonic clock | They stay ahead for good after a fast clock is corrected. |
| Detecting steps on the leader alone | It cannot tell a wrong step from a correction. |
| Samples in each gateway | A restart loses them, and gateways would differ. |

**Test:** `TestFeedSinceTimeHasLaterPageAfterBackwardClockStep`. Its former version took the true time from a clock that no node had. It now steps the coordinator's clock beside a right one in the store, under four histories.

**Cost:** a feed from such a time can start early, and so have earlier changes too. While timestamps lag, the leader commits up to two more entries a second. A lag that most nodes share is invisible.
