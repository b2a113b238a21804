package node

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	identityFileName = "IDENTITY"
	lockFileName     = "LOCK"
	logDirectoryName = diskspace.LogDirectoryName
	temporarySuffix  = ".tmp"
)

// openDirectory locks the data directory and reads its identity. An empty
// directory gets a new one, so a node never reuses the ID of a lost disk.
func (n *Node) openDirectory(role string) (io.Closer, error) {
	if n.DataDirectory == "" {
		return nil, errors.New("a data directory is required")
	}
	if err := n.FS.MkdirAll(n.DataDirectory, 0o700); err != nil {
		return nil, err
	}
	// The check precedes the lock file, so that a refused directory is untouched.
	if err := n.readIdentity(role); err != nil {
		return nil, err
	}
	if err := n.refuseAcceptedLoss(); err != nil {
		return nil, err
	}
	directoryLock, err := n.lockDirectory()
	if err != nil {
		return nil, err
	}
	if err = n.readIdentity(role); err == nil && n.identity.Load() == nil {
		identity := &pb.NodeIdentity{FormatVersion: migration.MinClusterVersion, Role: role, NodeId: nonce.New()}
		err = errors.Join(n.writeIdentity(identity), raftlog.SyncAncestors(n.FS, n.DataDirectory))
	}
	if err != nil {
		return nil, errors.Join(err, directoryLock.Close())
	}
	return directoryLock, nil
}

func (n *Node) lockDirectory() (io.Closer, error) {
	directoryLock, err := n.FS.Lock(n.GetPath(lockFileName))
	if err != nil {
		return nil, fmt.Errorf("data directory %s is in use by another process: %w", n.DataDirectory, err)
	}
	return directoryLock, nil
}

// checkIsEmpty ignores the files that precede a complete identity file.
func (n *Node) checkIsEmpty() error {
	names, err := n.FS.List(n.DataDirectory)
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == lockFileName || name == "lost+found" ||
			name == identityFileName+temporarySuffix || name == pendingIdentityFileName+temporarySuffix
	})
	if slices.Contains(names, pendingIdentityFileName) {
		return fmt.Errorf("data directory %s is incomplete; run cutwater recover apply again", n.DataDirectory)
	} else if len(names) > 0 {
		return fmt.Errorf("data directory %s holds %q but no %s file; use an empty directory",
			n.DataDirectory, names[0], identityFileName)
	}
	return err
}

// readIdentity leaves n.identity nil if the directory is empty.
func (n *Node) readIdentity(role string) error {
	data, err := n.ReadFile(identityFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return n.checkIsEmpty()
	} else if err != nil {
		return err
	}
	identity, err := decodeIdentity(n.DataDirectory, data)
	if err != nil {
		return err
	}
	if identity.Role != role {
		return fmt.Errorf("data directory %s belongs to a %s, not a %s", n.DataDirectory, identity.Role, role)
	}
	n.identity.Store(identity)
	return nil
}

func decodeIdentity(dataDirectory string, data []byte) (*pb.NodeIdentity, error) {
	identity := &pb.NodeIdentity{}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, identity); err != nil {
		return nil, fmt.Errorf("read %s in %s: %w", identityFileName, dataDirectory, err)
	}
	if identity.FormatVersion < migration.MinDirectoryVersion || identity.FormatVersion > migration.DirectoryVersion {
		return nil, fmt.Errorf("data directory %s has format version %d in its %s file; this release reads versions %d to %d",
			dataDirectory, identity.FormatVersion, identityFileName, migration.MinDirectoryVersion, migration.DirectoryVersion)
	}
	if identity.Checksum != nil && *identity.Checksum != computeIdentityChecksum(identity) {
		return nil, fmt.Errorf("%s is corrupt: its checksum does not match", filepath.Join(dataDirectory, identityFileName))
	}
	return identity, nil
}

// CheckFormats refuses a directory if any of its subdirectories is a data directory
// that this release cannot read. It writes nothing.
func CheckFormats(parentDirectory string) error {
	parent := os.DirFS(parentDirectory)
	// Glob fails only for a malformed pattern.
	names, _ := fs.Glob(parent, "*/"+identityFileName)
	for _, name := range names {
		data, err := fs.ReadFile(parent, name)
		if err == nil {
			_, err = decodeIdentity(filepath.Join(parentDirectory, filepath.Dir(name)), data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadIdentity returns the identity of the node that owns dataDirectory. It writes nothing.
func ReadIdentity(dataDirectory string) (*pb.NodeIdentity, error) {
	data, err := os.ReadFile(filepath.Join(dataDirectory, identityFileName))
	if err != nil {
		return nil, err
	}
	return decodeIdentity(dataDirectory, data)
}

// MayBeCoordinatorOf reports whether dataDirectory has the state of a coordinator whose stores may have
// clusterID. The state file of a rebuilt group need not name that yet. It writes nothing.
func MayBeCoordinatorOf(dataDirectory string, clusterID uint64) bool {
	identity, _ := ReadIdentity(dataDirectory)
	n, state := &Node{Config: Config{FS: vfs.Default, DataDirectory: dataDirectory}}, &pb.CoordinatorState{}
	return n.ReadChecksummedFile(StateFileName, state.UnmarshalVT) == nil &&
		(state.Rebuild != nil || identity.GetClusterId() == clusterID)
}

func computeIdentityChecksum(identity *pb.NodeIdentity) uint32 {
	identity = identity.CloneVT()
	identity.Checksum = nil
	return crc32.ChecksumIEEE(pb.MustMarshal(identity))
}

// encodeIdentity sets the checksum of identity, and returns the content of its file.
func encodeIdentity(identity *pb.NodeIdentity) []byte {
	identity.Checksum = new(computeIdentityChecksum(identity))
	return []byte(protojson.Format(identity) + "\n")
}

// writeIdentity publishes identity once it is durable.
func (n *Node) writeIdentity(identity *pb.NodeIdentity) error {
	if err := n.WriteFile(identityFileName, encodeIdentity(identity)); err != nil {
		return err
	}
	n.identity.Store(identity)
	return nil
}

// updateIdentity writes a copy of the identity that update has modified.
func (n *Node) updateIdentity(update func(*pb.NodeIdentity)) error {
	n.identityMutex.Lock()
	defer n.identityMutex.Unlock()
	identity := n.identity.Load().CloneVT()
	update(identity)
	return n.writeIdentity(identity)
}

// GetClusterID returns the node's cluster, or zero if it has not joined one.
func (n *Node) GetClusterID() uint64 { return n.identity.Load().ClusterId }

// JoinCluster durably binds the data directory to a cluster, unless it is bound to one already.
// generation is that of pb.NodeIdentity.
func (n *Node) JoinCluster(clusterID, generation uint64) error {
	if n.GetClusterID() == clusterID {
		return nil
	}
	if n.GetClusterID() != 0 {
		return fmt.Errorf("data directory %s belongs to cluster %x, but the coordinators serve cluster %x", n.DataDirectory, n.GetClusterID(), clusterID)
	}
	return n.updateIdentity(func(identity *pb.NodeIdentity) {
		identity.ClusterId, identity.Generation = clusterID, generation
	})
}

// GetGeneration returns that of the coordinators that a store follows. Only v0.5.0 and earlier have raised it.
func (n *Node) GetGeneration() uint64 { return n.identity.Load().Generation }

func (n *Node) hasFile(name string) bool {
	_, err := n.FS.Stat(n.GetPath(name))
	return err == nil
}

// ReadFile returns the content of a file in the data directory.
func (n *Node) ReadFile(name string) ([]byte, error) {
	file, err := n.FS.Open(n.GetPath(name))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// WriteFile replaces a file in the data directory, atomically and durably.
func (n *Node) WriteFile(name string, data []byte) error {
	path := n.GetPath(name)
	file, err := n.FS.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := n.FS.Rename(path+temporarySuffix, path); err != nil {
		return err
	}
	return n.SyncDirectory(n.DataDirectory)
}

// SyncDirectory makes the names in a directory durable.
func (n *Node) SyncDirectory(path string) error {
	directory, err := n.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
