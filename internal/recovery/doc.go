// Package recovery creates a new cluster from the data directories of a stopped one that has lost a quorum.
//
// Inspect reports on the directory of one store. NewPlan chooses the newest replica of each row from all reports.
// ApplyToStore and ApplyToCoordinator each write one new directory. None of them changes an old directory or uses
// the network, and every plan has its own cluster and node IDs. So no attempt can affect the old cluster or
// another attempt, and no old directory can join the new cluster.
//
// A recovery loses the commits that no reported replica has, and can leave their transactions half applied.
// docs/operations/recovery.md has the procedure.
package recovery
