# The gateway cut a large response after 2 minutes of steady reading

**Found by** a model reviewing the gateway.

**Symptom.** A page of 15 MiB, read at 64 KB/s, ended after 11 MB. Backup chunks and export lines had the same limit.

**Cause.** One absolute write deadline covered a whole body.

**Fix.** Responses and streams are written in parts of 64 KiB, each with a new deadline.

**Tests.** `TestWriteDeadlineFollowsProgress`.
