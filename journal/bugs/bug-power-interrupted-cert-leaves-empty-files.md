# A power cut during cert left empty files

**Found by** a model testing power failures.

**Symptom.** `cert` kept an empty token, and `up --tls` failed at every start with an empty certificate.

**Cause.** A file was created under its final name, and then written.

**Fix.** Each file is written under a temporary name, synced and renamed, and its directories are synced. A lock excludes a second `cert`. Empty files of earlier releases are created again.

**Tests.** `TestEmptyFilesAreCreatedAgain`.
