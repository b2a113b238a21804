# An export stops garbage collection while the gateway's clock is ahead

**Who found it:** a model testing clients and connectors.

**How it showed:** with the gateway's clock an hour ahead, an export of under a second still held its pin after 100 s.

**Cause:** the duration of a job was the gateway's time minus that of the snapshot.

**Fix:** a duration above a minute is measured with a new timestamp. If the oracle does not answer within 1 s, the gateway's clock counts for at most 15 minutes.

**Test:** `TestPinsDoNotDependOnTheClockOffset`.

**Cost:** one timestamp for each request of a job that has run for over a minute.
