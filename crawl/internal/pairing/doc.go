// Package pairing finds the request of each WARC response, by exact references only.
//
// A Window links the records of one stream by ID, in memory. An Index of the whole input
// resolves the responses that a Window leaves unlinked.
//
// A response gets its request by the first rule that applies:
//
//  1. One record names the other in WARC-Concurrent-To, in either order and at any distance.
//  2. Both have one normalized URL and one WARC-Date, which the standard gives to all records of a capture.
//  3. Without a request, it counts as a response to a GET.
//
// Rules 2 and 3 can leave doubt. The result is then a set of request kinds, and the caller rejects a
// response whose meaning differs among them:
//
//   - If no rule matches some request of a URL, or one may be lost, each unlinked response of that
//     URL may answer any of its unlinked requests.
//   - A response may have lost its request, unless its URL has a request for each response. See
//     fileState.expectsRequest for its own file, and fileState.mayHideRequests for the others.
//
// A stream delivers a response early only if it is a resource, or is linked by ID to a request within
// 16,384 records and 16 MiB of parsed pages. Others wait in TMPDIR for the end, and are rejected if
// the stream fails. With files, the first such response causes a second read of all files.
//
// journal/decisions/exact-warc-references.md has the reasons.
package pairing
