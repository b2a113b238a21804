# ingest with several live pipes never read the later ones

**Found by** a model testing the clients.

**Symptom.** On three cores, `ingest FIFO -` sent nothing from stdin while the FIFO was open.

**Cause.** A stream held one of the slots for concurrent inputs until it ended.

**Fix.** Streams are read outside that limit.

**Tests.** `TestEveryPipeIsReadWhileOthersAreOpen`.
