# A delayed increment lowers the lag limit of its pin

**Who found it:** a model reading the code.

**How it showed:** in a test, an increment was delayed after it had listed the feeds, and overwrote the limit that a second one had set. The pin would expire early by that delay.

**Cause:** the limit is read and written in separate requests.

**Fix:** the response has the present lag. If that has grown by over a second, the increment repeats the request with a limit computed from it.

**Test:** `TestDelayedIncrementKeepsLagLimitOfLaterOne`.

**Cost:** one more request after a delay. A kill between the two requests leaves the lower limit until the next increment.
