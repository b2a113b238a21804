# The balancer polls each pending move 13 times a second

**Who found it:** a benchmark of 24 overloaded stores, which got 500 move requests a second.

**Cause:** a leader answers an unfinished move at once, and the router repeated it within 100 ms for as long as the copy took. So 40 slow moves give that rate.

**Fix:** the interval grows to 1/32 of the move's duration, up to 1 s.

**Failed attempt:** the router first did so for every move request. A move that a test had started then never ended, probably because the balancer removes a learner that it has not planned before the next poll. Now only the balancer's own moves are polled slowly.

**Test:** `TestBalancerPollsLongMoveAboutOnceASecond` counted 202 requests in 15 s before the fix, and allows 31.

**Cost:** each step after a long copy waits up to 1 s. Moves of under 3 s are unchanged.
