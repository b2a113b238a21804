# One corrupt member costs the rest of a file

**Found** by a model that tested the fixes of crawl input. It is fixed for WAT files, and **open** for Heritrix and ArchiveWeb.page as the known issue [`warc-damage-rejects-rest`](bug-warc-damage-rejects-rest.md). That file has the cause, the attempts and the tests.
