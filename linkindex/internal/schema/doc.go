// Package schema defines how the link index is stored: its tables, the encodings of their keys and
// values, and the registration of its observer. Other packages build and parse rows only through it.
//
// # Tables
//
// A URL key is the reversed host, "/", "s" or "h" for the scheme, and the rest:
// https://www.example.com/a becomes com.example.www/s/a.
//
//   - pg, by URL key. Column s has the source version, and i the indexed version, as a reference to
//     a version of s. Column t has the latest not-modified record, and n the one that a revert has
//     restored. Column r marks a page that the fill of the ranking views has counted. The rows "",
//     "com.m" and "d" have replicas of the block list's fences.
//   - ln, by target key and 0x00: the counter of inlinks. With a relative source key after that:
//     one link's flags and anchor. One flag marks an update, for the change feed.
//   - rd, by target key, 0x00 and source key: one redirect.
//   - hl, by URL key: the page has links that a block hides. They are at the end of its versions.
//   - cm, by content hash, URL length and URL: one member. A tombstone in column d tells the feed
//     that the page has changed its declarations.
//   - cs, by content hash: the counter of the cluster's size.
//   - dm, by domain: the counter of its four totals.
//   - linkindex_blocks, by kind and pattern: a block's state. The rows
//     that start with "version" are the list's version and its fences.
//   - linkindex: schema_version and suffix_list; job/ and job_task/, the scheduler's rows;
//     upgrade/END, the cursors of an upgrade; ranking_fill/, while a fill must read the pages;
//     ranking_views, their phase; expiry/RUN and expired/RUN, the last step of an
//     expiry and its URLs; revert/HASH, the progress of a revert; and repair, which orders
//     concurrent repairs.
//
// A count is the row before its target's links. So a new link writes two adjacent keys, and one
// request returns a count with the first page of its list. Bloom filters cover a row up to the
// 0x00.
//
// A relative source key is the byte 2 and the source key, for a source on another host. On the
// target's host it is the byte 3+n, and the source key without the host, the "/" and the next n
// bytes that it shares with the target key (n <= 252).
//
// A version is a binary value with a format byte and sorted, prefix-coded links. The input limits
// keep the largest diff of two versions inside one transaction.
//
// Schema version 1 lacks rd, which gateways fill in the background. Until then, queries of
// redirects get 503, and verification skips that table.
package schema
