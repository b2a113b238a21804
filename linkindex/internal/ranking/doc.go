// Package ranking maintains and reads the ranking views: the features of each link target, the
// links between domains, and the ranked lists. docs/concepts/views.md defines them.
//
// They are a second stage. The transaction that indexes a page appends its cross-domain link
// changes to a queue, which conflicts with nothing, and an observer applies them in later
// transactions. Every stored number is a sum of such updates, so at each snapshot the stored
// values plus the queued updates equal a recomputation from the indexed pages.
//
// The queue has 64 buckets, by target domain. One transaction applies and deletes a bucket's
// first updates, and reports the timestamp up to which none is left. That is the only watermark.
// The worker caches what it has written. During a fill, the first stage queues the whole indexed
// version of each page that has no marker yet, and writes the marker; gateways notify the pages.
//
// # Tables
//
// In a row of two parts, the first is preceded by its length.
//
//   - xt, by URL key: the row of link_features, the page's state, and the number of rows in xa.
//     Every indexed page has one.
//   - xa, by target key and anchor: the count of each anchor beyond the first 32.
//   - xo, by target key, inverted count and anchor: the order of those with several links.
//   - xp, by target and source domain: the row of domain_links, and the links to eight of its
//     targets.
//   - xm, by row of xp and target: the links to each further target.
//   - xd, by domain: its referring domains, and the number of its URLs in each tier of xr.
//   - xc, by content hash: the ranked size of a cluster of two or more.
//   - xr, by list, inverted tier and name: the ranked lists of absent, gone and other URLs, domains
//     and clusters. A tier is a score, from 64 on rounded down to four bits, so a query reads the
//     others within about 12% of its last result.
//   - xu, by bucket: the counter of queued cells. With 0x00 and a start timestamp after that: the
//     updates of one transaction.
//   - xb, by bucket: where the next scan of xu starts, and the ID of the last run. Those and the
//     row "repair" validate the workers' caches.
//
// A cell is written only if its value changes, so ScanChanges on xt, xp and xd yields each changed
// row with its new value.
package ranking
