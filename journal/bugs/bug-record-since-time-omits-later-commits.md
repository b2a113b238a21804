# After a backward clock step, `since_time` omits later changes

**Who found it:** a model checking histories of requests.

**How it showed:** the clock of the coordinators' leader stepped back by 10 s. A feed since a client's time T then returned 200 without 8 of 8 pages that were sent after T, in 3 of 3 runs.

**Cause:** `getFeedPosition` converts T to a timestamp by a shift. After the step, timestamps stay at the instant of the step until the clock has caught up.

**Status:** [a limit](../../docs/reference/limits.md#undetectable-cases), by the proof below. Advancing by the monotonic clock would cover a step within a term, but would keep timestamps ahead for good after a fast clock is corrected. It would not cover a leader whose clock is behind from the start. Checkpoints are not affected.

**Failed attempt:** the leader stored the periods in which timestamps lagged the median of the nodes' clocks, and a time in one mapped to an earlier token. That [changed the tokens of past times](bug-views-feed-time-maps-to-changing-token.md), and [missed a step of most nodes](bug-views-since-time-omits-changes-after-shared-clock-step.md), so it was undone.

**No complete fix exists.** In run A all nodes' clocks are 10 s behind from their start, and a page is sent at T + 1 s. In run B they are right, and everything happens 10 s earlier. Each node sees the same messages and clock readings in both, and so gives `since_time=T` one answer. A needs the page. B is ordinary use, which forbids a refusal and puts the page before T. The client's clock in the request would show the error only while it lasts, not after its correction.

**A refusal after a detected step** was not built. The leader sees a backward step, but not whether it made the clock wrong or corrected it. In the first case all later times are affected until a forward step, and in the second that step never comes, so `since_time` would stay refused on a healthy cluster.

**Test:** `TestFeedSinceTimeLessClockErrorHasLaterPage` checks the action that the manual gives.
