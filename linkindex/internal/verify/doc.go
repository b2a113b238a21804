// Package verify recomputes the views from the pages, and corrects the rows that differ.
//
// The digests and passes treat all views alike. A view is defined by its cases in scan.go, which
// yields its expected and stored rows, in repair_rows.go, and in the formatting in digest.go.
//
// Each store recomputes the views from its own indexed versions. Both sides are summed into 1,024
// buckets of randomly keyed 128-bit hashes, and only those sums leave a store. So a correct index
// takes one pass, in constant memory. A pass fails unless the reported ranges join to exactly the
// whole tables. If buckets differ, further passes narrow them to 200,000 rows.
//
// A page differs if its source version at or below the watermark is not indexed, if it is pending
// without a notification, or if its indexed version is malformed, has no source version, is newer
// than it, violates a block, or hides a link that no block matches. A number of the ranking views is
// compared including its queued updates, and corrected by one more update. That counts as a
// difference until it is applied, which the repair does before it verifies again.
//
// # Repair
//
// A repair finds the differences at a snapshot. Later indexing changes a counter and its expected
// value alike, so the error stays valid. Only another repair changes it. So each transaction writes
// one metadata cell, and commits only if no other repair has written that since the snapshot. The
// loser starts over.
//
//   - A missing, extra or altered link or cluster member is written as its page's indexed version
//     has it now.
//   - A wrong count, cluster size or domain total has its error subtracted.
//   - A malformed view row is removed.
//   - A page whose indexed version is not its source version is indexed.
//   - A pending page from before a restore or recovery is notified again.
//   - A source version that cannot be decoded is replaced by the indexed version, or else deleted.
package verify
