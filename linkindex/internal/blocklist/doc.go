// Package blocklist stores the blocks of the link index, and applies them to pages.
//
// A block acts on pages, not on queries. The observer replaces both versions of a blocked
// page by a tombstone, and hides the links of other pages to it (rewrite.go). So the views
// remain a function of the indexed versions, and only a query that follows redirects needs
// the blocks. A sweep notifies the observer of the pages that were indexed earlier (sweep.go),
// as a job of the scheduler, once no transaction with an older block list can commit (fence.go).
//
// The observer takes a read lock that belongs to its version of the list, and a fence writes the
// locked cells. The fence is repeated in three shards of the page table. While the list's own shard
// is unavailable, a worker uses its cached list if one of those shows that it has not been fenced.
//
// A gateway skips a version only if a list that it reads after the version's arrival matches it. If
// that read takes over 2 s, it stores the version and leaves it to the observer. A change in
// progress starts again from its first page after a restore, a recovery, or a repair that has
// corrected something.
package blocklist
