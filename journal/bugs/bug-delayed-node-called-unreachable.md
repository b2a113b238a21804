# `/readyz` calls a node unreachable that answers late

**Who found it:** a model, as a lead about links with a round trip of 1.2 s.

**How it showed:** the warnings of `/readyz` called working stores unreachable. At other moments they named no fault.

**Cause:** a search for a path gives each probe a second, and marks the node unreachable until its next answer. The report ignored the longer probes that measure the delay.

**Fix:** while those take a second or more, the link has the state `delayed` in `/readyz`, `status` and the metrics. Until the first of them returns, it can still be called unreachable.

**Test:** `TestNodeThatAnswersLateIsReportedAsDelayed`.

**Cost:** `state` has a third value.
