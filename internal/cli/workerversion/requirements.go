// Package workerversion has the link index's requirements on the releases of its workers. It does not
// import linkindex, whose tests use it through clustertest.
package workerversion

import "github.com/cutwater/cutwater/internal/migration"

// GetRequirements returns the value of node.Config.WorkerRequirements.
func GetRequirements() migration.WorkerRequirements {
	return migration.WorkerRequirements{
		// v0.4.0 omits the digest when a block makes it rewrite the source and indexed versions of a page.
		"links": {MinVersion: migration.ClusterVersion8, Table: "pg", Columns: []string{"s", "i"}},
	}
}
