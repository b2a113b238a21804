// Package membership forms and maintains the coordinator group: which nodes answer at its addresses,
// how a member bootstraps or recovers, and how members are added and removed.
//
// A coordinator without a valid restart record does not trust its own membership, and asks every
// address of its list or a confirmed leader. That list may be as old as the disk. So each store
// keeps the version of the coordinators' membership, and the group changes its members only once a
// quorum of every shard has stored that. If no leader is confirmed and a voter is at none of the
// addresses, the coordinator first waits for enough stores to intersect every quorum of every
// shard. A leader exits if a store knows a later version.
//
// Between two even sizes, members join or leave in pairs, so the group tolerates a resumed member
// throughout.
package membership
