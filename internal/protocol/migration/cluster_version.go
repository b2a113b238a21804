package migration

import "fmt"

// The cluster version selects the behavior of all nodes, on the wire and on disk. A binary behaves
// as each version up to its own, and "upgrade finalize" raises the version of a cluster. It is also
// the format version of each data directory, so a release refuses those that have reached a later one.
const (
	// MinClusterVersion is the lowest version as which this release behaves. A node raises an earlier data
	// directory to it at its start, so the upgrade from an earlier version stops the whole cluster.
	MinClusterVersion = 9
	// MaxClusterVersion is the greatest that this release supports.
	MaxClusterVersion = DirectoryVersion
)

// ResolveClusterVersion returns the version for which a stored or reported one stands.
func ResolveClusterVersion(version uint32) uint32 { return max(version, MinClusterVersion) }

// CheckClusterVersion fails if this release does not support version.
func CheckClusterVersion(version uint32) error {
	if version > MaxClusterVersion {
		return fmt.Errorf("the cluster is finalized at version %d, and this release supports versions up to %d; upgrade this node", version, MaxClusterVersion)
	}
	return nil
}
