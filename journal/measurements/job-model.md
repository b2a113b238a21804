# Jobs under faults, against a model

`TestJobsAgreeWithModel` runs initial loads, backups, increments, merges, prunes, restores and reverts in a seeded order, whole or in partitions. A proxy kills the command before or after a request, loses a response, duplicates a request, delivers one after later jobs, runs the command a second time, or replaces the cluster. Whenever a job reports completion, the links must equal the model's, and `verify` must pass.

| Build | Seeds | Result |
|---|---|---|
| v0.5.0 | 40, with 814 faults | All pass. So did 180 seeds of two earlier ways to place the faults. |
| A restore that gives all files one receipt name | 20 | 2 fail. The earlier placements found that in 1 of 30. |
| v0.4.0, with an earlier placement | 60 | No wrong result |

So the test is a guard against regressions, and not a proof: the known losses of v0.4.0 need changed input, damaged files, or a pause inside the gateway, which it does not inject. It has no partitioned backups, no S3, and no ingest during a job.
