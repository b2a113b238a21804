# Under a ranking lag, a fifth takedown was not begun

**Who found it:** a model testing the clients.

**How it showed:** of six `block` commands, two got 429 and left their pages live for as long as the ranking views lagged.

**Cause:** a request kept one of the four slots for block changes while it waited for the ranking queue. `expire` did so with its two.

**Fix:** once its change is in the core views, the request moves to a limit of 1,024 waiting takedowns. If that is full, it keeps its slot.

**Test:** `TestTakedownsThatWaitForRankingViewsDelayNoOthers`.

**Cost:** a waiting expiry still holds its memory for large reads.
