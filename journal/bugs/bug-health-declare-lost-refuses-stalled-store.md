# The manual advised `declare-lost` for a running store

**Found by** a model testing the fixes of maintenance.

**Symptom.** `declare-lost` refused a store with a hung disk, and named `drain`.

**Cause.** A new sentence of the manual was wrong. The refusal is right, since the store runs.

**Fix.** The sentence names `drain`.

**Tests.** None: only the text changed.
