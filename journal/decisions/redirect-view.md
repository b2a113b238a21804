# Links through redirects

## Problem

In the Heritrix crawl, `count http://www.archive.org/index.php` is 14, while two URLs that redirect to it have 78 links and 1. Nothing led from a URL to the pages that redirect to it.

## Options

Only the last was built. The others were rejected by their cost on paper.

| Option | Writes when a redirect changes | Query |
|---|---|---|
| Store each link under its final target | One for each link to the URL, without bound; each new link also reads a chain | One read |
| Propagate counts along chains | A read of the chain for each link, so pages would conflict | One read for a count, and no list |
| A reverse table of direct redirects, followed by the query | At most two, and no read | One scan for each URL in the tree |

A page has one target, so the reverse graph is a tree, except for a loop through its root. The traversal needs no set of visited URLs.

Exports and the feed got no new file or event: `pages` has each `redirect_to`, and the table holds nothing else.

## Upgrade

An observer with a backfill would have stayed registered and cost a notification for each page change. Instead the gateways scan the pages once, with one stored cursor for each range. A backfill and an observer write the same cell if they concern the same redirect, so snapshot isolation orders them without a read lock.

The schema version is the marker of completeness, and a query reads it at its own snapshot. A flag in the gateway would be wrong for an old snapshot, and after the restore of an old backup. The price is one read of the metadata shard for each query that follows redirects.
