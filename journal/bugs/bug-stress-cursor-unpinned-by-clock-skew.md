# A cursor in use was not pinned if the gateway's clock was behind

**Found by** a model testing under resource and clock faults.

**How it showed.** With the gateway's clock 60 s behind and a retention of 10 s, the twelfth request of a listing got 410.

**Cause.** Snapshots under a second old got no pin, and a negative age counted as that. The pins of `verify`, `export` and `backup` shared the code.

**Fix.** Every use of a cursor pins. The age only decides whether a snapshot may take the second half of the 256 pins, and the duration of a job is also measured on the monotonic clock.

Three more gaps were read from the code by a model, and each reproduced in a test:

- A cursor request that failed did not extend its pin. The pin now precedes the read.
- After a backward step of the oracle's clock, timestamps stand still, so a feed's batch seemed to cover no time and lost its pin at once. It now gets at least a minute if new timestamps are over 2 s from the gateway's clock.
- A feed released its pin when its connection broke or its gateway stopped, before the consumer could resume. It now leaves a pin of 10 s, as a killed gateway does. A first test stopped the gateway, and passed without the fix, because the release raced with the closing of the client.

The manual also gave three durations for the pin after an export. It now lasts as long as the export took, without the bound of 15 minutes, which is what a copy by export and feed needs.

**Test.** `TestPinsDoNotDependOnTheClockOffset`, `TestCursorRequestThatFailsPinsItsSnapshot`, `TestFeedKeepsItsPinWhileTimestampsStandStill`, `TestInterruptedFeedLeavesItsCheckpointPinned`.

**Cost.** Short listings hold up to 128 pins for each gateway. A long export holds garbage for longer.
