// Package blocklist stores the blocks of the link index, and applies them to pages.
//
// A block acts on pages, not on queries. The observer replaces both versions of a blocked
// page by a tombstone, and hides the links of other pages to it (rewrite.go). So the views
// remain a function of the indexed versions, and only a query that follows redirects needs
// the blocks. A sweep notifies the observer of the pages that were indexed earlier (sweep.go),
// once no transaction with an older block list can commit (fence.go).
package blocklist
