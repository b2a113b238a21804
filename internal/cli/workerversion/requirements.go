// Package workerversion has the link index's requirements on the releases of its workers and clients.
// It does not import linkindex, whose tests use it through clustertest.
package workerversion

import "github.com/cutwater/cutwater/internal/protocol/migration"

// GetRequirements returns the value of node.Config.WorkerRequirements.
func GetRequirements() migration.WorkerRequirements {
	return migration.WorkerRequirements{
		// v0.4.0 omits the digest when a block makes it rewrite the source and indexed versions of a page.
		"links": {MinVersion: migration.ClusterVersion8, Table: "pg", Columns: []string{"s", "i"}},
	}
}

// GetReadRestrictions returns the value of node.Config.ReadRestrictions.
func GetReadRestrictions() []migration.ReadRestriction {
	return []migration.ReadRestriction{
		// v0.4.0 expires a page whose revocation hides fetches, and reverts no digest or not-modified
		// record. Its fill scans the same column, and every current gateway runs that too.
		{MinVersion: migration.ClusterVersion8, Table: "pg", Column: "s", Operations: "expire or revert pages, fill the ranking views, or otherwise scan column s of table pg"},
		// It would retry without end the rewrite that GetRequirements refuses.
		{MinVersion: migration.ClusterVersion8, Table: "linkindex", Row: "repair", Column: "v", Operations: "repair the index"},
		// It selects the partition of a domain by another hash.
		{MinVersion: migration.ClusterVersion8, Table: "xd", Column: "v", OnlyIfPartitioned: true, Operations: "read a partitioned feed of referring_domains"},
	}
}
