# A shared Scrapy cache erased the links of a page

**Found** by a model that tested the crawler recipes, with `strace` delaying one crawl's read of a cached body until another had truncated it.

Its cause, fix, test and cost are those of [the half-written body](bug-scrapy-shared-cache-commits-cut-body.md).
