# Old and new gateways order `non_html` and `gone` differently

**Who found it:** a model testing page versions.

**How it showed:** before `upgrade finalize`, the last of the two deletions won.

**Cause:** the new order of their tie had no gate.

**Fix:** `gone` wins below cluster version 8. An initial load derives its views by the version at its start, and `verify` accepts a pending version by either order.

**Cost:** a replay corrects the reason of an old tombstone only after `upgrade finalize`.

**Test:** `TestTieOfDeletionReasonsChangesAtFinalize`.
