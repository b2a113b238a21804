# `status --timeout=5s` omits what the coordinators wait for

**Who found it:** a model, as a lead about the rebuild of the coordinators.

**How it showed:** the command said only that it had timed out.

**Cause:** the gateway waits 5 s for the coordinators, and only then answers with an error that names their waits. The command did not pass its timeout on.

**Fix:** the request has a `timeout` that ends a second before the command's, or after half of it if that is later.

**Test:** `TestStatusLeavesGatewayTimeToExplainFailure`.

**Cost:** a status that would have arrived in that last second is requested again.
