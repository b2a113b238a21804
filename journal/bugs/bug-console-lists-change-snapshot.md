# Pages of Top repeated and omitted rows

**Found by** a model trying the console.

**Symptom.** During an ingest, Next and Previous on Top read new snapshots. Back to the first page of a search did too.

**Cause.** Only the later pages of a search had a snapshot in their link.

**Fix.** Top's pager has it too, and each entry of the browser's history remembers the snapshot that it has shown.

**Tests.** `TestConsoleListsPageAtOneSnapshot`.
