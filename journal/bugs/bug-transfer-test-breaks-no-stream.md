# `TestTransferResumesWithinFile` sometimes breaks no stream

**Found by** repeated runs of that test: 2 of 160 failed, at 6c2afcdf and at 998acfdb alike.

**Symptom.** All four large sections are delivered, and the filter has broken no stream. The transfer itself succeeds, so no bug of the product is known.

**Suspected cause.** The filter counts the sections of a stream from the last request for any file, and small files are fetched concurrently.

**Failed attempt.** Counting only from the requests of a file with four or more sections failed 117 of 640 runs. The test is unchanged, and still has this race.
