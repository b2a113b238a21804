# The preferred URL of a cluster

## Problem

`canonical_url` is the shortest member, so a `noindex` print page won over the article that both declared canonical. The index kept neither fact.

## Options

Only the last was built, and none was timed.

| Option | Drawback |
|---|---|
| A rank in the member's key | It cannot favor a page that only others declare canonical, and it changes the order of members. |
| Counters of votes, and a table of indexable members | Two more rows for most real pages. A query still scans one counter for each declared URL. |
| A vote of the first 32 members, at query time | Up to three more round trips for a cluster of several pages. Later members do not vote. |

The vote writes nothing, needs no backfill, and is a function of the snapshot. A declared URL counts only if it is a member, so a page cannot nominate other content.

## Encoding

Three free bits of the kind byte mark the new fields, so a page without them has the bytes that it had, and no stored page is rewritten. A page that declares itself canonical takes one more byte.

The input field is `declared_canonical_url`, because `canonical_url` already names the shortest member. `metadata` that is not a string is kept as its JSON text, since lines with such a field were valid before.
