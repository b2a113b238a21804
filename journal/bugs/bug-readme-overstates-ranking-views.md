# The README overstated the ranking views

**Who found it:** a model comparing the documents with the measurements.

**How it showed:** the README said that all views follow within seconds and are never torn. The ranking views can show part of a page's effects, and lagged by 10 minutes with cold data.

**Cause:** they are a second stage, which does not slow ingest down.

**Status:** the README now makes that promise only for the core views, and `docs/concepts/views.md` describes the partial effects. That corrects the text, not the behaviour. The lag has a row in the known issues, and was not measured again.

**Test:** none. The lag needs cold data near the stores' limit.
