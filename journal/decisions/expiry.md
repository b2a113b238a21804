# Expiry

## Problem

A page that the crawler no longer reaches stayed for good. Its fetch time could not decide an expiry, because a 304, or a revisit without its original, left no trace.

## Options for the time last seen

Only the last was built, and none was timed.

| Option | Drawback |
|---|---|
| Advance the page's fetch time | A 304 that arrives early makes stale content beat a newer version. |
| A field in the page's value | Each 304 rewrites and reindexes the page. One that arrives before its page is lost. |
| A column of its own, written if newer | `page`, exports and the feed of pages join two cells. |

The column has no observer, so a crawl without sightings writes nothing more. Exports carry it as `last_seen_at`, since a cluster loaded from one would otherwise expire pages that were seen.

## The date of the deletion

A tombstone at the cutoff would also refuse every archive from before the cutoff, and a mistaken cutoff would keep them out for good. It was dated one nanosecond after the page instead, and [now at the next microsecond](../bugs/bug-clients2-duckdb-rewrite-revives-expired-page.md).
