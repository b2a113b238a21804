# `TestTransferResumesWithinFile` sometimes breaks no stream

**Found by** repeated runs of that test: 2 of 160 failed, at 6c2afcdf and at 998acfdb alike.

**Symptom.** All four large sections are delivered, and the filter has broken no stream. The transfer itself succeeds.

**Cause.** The filter broke a stream at the second large section after the last request for any file. The receiver reads from several sources at once, and sizes each request by the speed of its source, so a request could precede every large section.

**Failed attempt.** Counting only from the requests of a file with four or more sections failed 117 of 640 runs.

**Fix.** The filter breaks the stream of every second large section, and ignores the requests. The test requires exactly three breaks and four deliveries.

**Test.** 480 of 480 runs pass. If `suspendCopy` discards the partial file, the transfer never ends and the test fails.
