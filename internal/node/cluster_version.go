package node

import (
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

// GetClusterVersion returns the version that the data directory has recorded. The node may use the
// file formats and messages of that version. The commands of a shard follow pb.ShardState.ClusterVersion.
func (n *Node) GetClusterVersion() uint32 { return n.identity.Load().FormatVersion }

// RaiseClusterVersion records a finalized version, after which earlier releases refuse the data
// directory. It must precede each write that depends on version. A failure stops the node.
func (n *Node) RaiseClusterVersion(version uint32) error {
	err := n.raiseFormatVersion(version)
	if err != nil {
		n.Fail(err)
	}
	return err
}

// raiseFormatVersion is the whole migration, since each version includes the older ones.
func (n *Node) raiseFormatVersion(version uint32) error {
	if version <= n.GetClusterVersion() {
		return nil
	}
	if err := migration.CheckClusterVersion(version); err != nil {
		return err
	}
	return n.updateIdentity(func(identity *pb.NodeIdentity) { identity.FormatVersion = max(identity.FormatVersion, version) })
}
