// Package verify recomputes the views from the pages, and corrects the rows that differ.
//
// The digests and passes treat all views alike. A view is defined by its cases in scan.go, which
// yields its expected and stored rows, in repair_rows.go, and in the formatting in digest.go.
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
