# An abandoned request with a body keeps its slot

**Who found it:** a model checking library contracts.

**How it showed:** after 1,024 clients had sent `POST /v1/wait` with the body `{}` and disconnected, `wait`, `drain` and `declare-lost` got 429.

**Cause:** net/http notices a disconnection only after the body has been read, and routes without a body never read it.

**Fix:** such a route skips a body of up to 1 MiB before it takes its slot, and refuses a longer one. The operator's commands no longer share the limit of `wait`, which a read token can fill.

**Test:** `TestAbandonedWaitWithBodyEnds`.

**Cost:** none.
