# A gzip body lost everything after its first member

**Found** by a model that tried the faults that other crawl tools have reported in public.

**Cause.** The decoder stopped there, to ignore junk after the stream.

**Fix.** It goes on while the gzip magic follows. A gzip or zstd body that decodes, but lacks more than a trailer of its `Content-Length`, was cut between members and is `incomplete_fetch`.

**Test.** `TestEveryMemberOfGzipBodyIsRead`.

**Cost.** None.
