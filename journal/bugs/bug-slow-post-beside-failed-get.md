# The response to a slow POST counts as that of a failed GET

**Found by** a model reviewing the pairing rules.

**Symptom.** In a file without IDs, a POST lasts over ten minutes, and a GET of its URL fails meanwhile. The POST's response replaces the page.

**Cause.** The file has a POST, then a GET, then one response. Those are also the bytes of a failed POST followed by an ordinary GET and its response.

**Fix.** None exists: this is [input with the bytes of another valid input](../decisions/warc-ambiguous-input.md). Refusing it would skip every intact GET after a failed POST.

**Tests.** `TestResponseThatMayAnswerOverlappingPOSTIsSkipped` covers the cases that can be told apart.
