# An expiring intermediate raises no alert

**Who found it:** a model reviewing the alerts.

**How it showed:** a minute before an intermediate expired and stopped the cluster, all nodes reported 365 days.

**Cause:** the metric and the warning read only the leaf.

**Fix:** they have the first expiry in the node certificate's longest-lived verified chain, the root included, and the first of all certificates in `gateway.pem`. A gateway still starts with an expired intermediate, since its clients may have another chain, but it warns and alerts.

**Test:** `TestExpiryIsTheFirstOfTheChain`.

**Cost:** none.
