// Package ranking maintains and reads the ranking views: the features of each link target, the
// links between domains, and the ranked lists. docs/concepts/views.md defines them and their tables.
//
// They are a second stage. The transaction that indexes a page appends its cross-domain link
// changes to a queue, which conflicts with nothing, and an observer applies them in later
// transactions. Every stored number is a sum of such updates, so at each snapshot the stored
// values plus the queued updates equal a recomputation from the indexed pages.
package ranking
