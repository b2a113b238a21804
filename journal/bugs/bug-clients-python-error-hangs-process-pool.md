# An error of the Python client made a process pool hang

**Found by** a model testing the Python client.

**Symptom.** `Pool.map` never returned after one invalid change.

**Cause.** Neither exception could be unpickled.

**Fix.** Both define `__reduce__`.

**Tests.** `test_errors_can_be_passed_between_processes`.
