package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/proto/pb"
)

// A recovery reads the data directories of stopped stores, and creates those of new nodes.

// pendingIdentityFileName is the name of identityFileName until its directory is complete.
const pendingIdentityFileName = identityFileName + ".pending"

// StoppedStore is the data directory of a store that cannot start until Close. Nothing in it is changed.
type StoppedStore struct {
	io.Closer
	Identity *pb.NodeIdentity
	Barriers *pb.Barriers
	// HasLostWrites is set if the directory has evidence that it lacks synced writes.
	HasLostWrites bool
	// LogPath is the directory of the Raft log.
	LogPath string
}

// OpenStoppedStore fails if the store in dataDirectory is running.
func OpenStoppedStore(fileSystem vfs.FS, dataDirectory string) (_ *StoppedStore, err error) {
	n := &Node{Config: Config{FS: fileSystem, DataDirectory: dataDirectory}}
	if err := n.readIdentity("store"); err != nil {
		return nil, err
	} else if n.identity.Load() == nil {
		return nil, fmt.Errorf("data directory %s is empty", dataDirectory)
	}
	store := &StoppedStore{Identity: n.identity.Load(), LogPath: n.GetPath(logDirectoryName)}
	if store.Closer, err = n.lockForReading(); err != nil {
		return nil, fmt.Errorf("lock data directory %s, whose store must be stopped: %w", dataDirectory, err)
	}
	store.HasLostWrites = n.hasFile(lostWritesFileName) || n.hasFile(acceptedLossFileName)
	if store.Barriers, err = n.ReadBarriers(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// lockForReading takes a shared lock, which needs no write access. A copy may lack the lock file.
func (n *Node) lockForReading() (io.Closer, error) {
	file, err := n.FS.Open(n.GetPath(lockFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return io.NopCloser(nil), nil
	} else if err != nil {
		return nil, err
	}
	if file.Fd() == vfs.InvalidFd {
		// A file system in memory has only exclusive locks.
		_ = file.Close()
		return n.FS.Lock(n.GetPath(lockFileName))
	}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// CreateDirectory creates the data directory of identity, whose other files writeFiles writes. No node starts
// on it before it is complete. A second call continues after a failure, and has no effect after a success.
// It refuses a directory with any other content.
func CreateDirectory(fileSystem vfs.FS, path string, identity *pb.NodeIdentity, writeFiles func(*Node) error) error {
	n := &Node{Config: Config{FS: fileSystem, DataDirectory: path}}
	if err := n.FS.MkdirAll(path, 0o700); err != nil {
		return err
	}
	// The check precedes the lock file, so that a refused directory is untouched.
	if isComplete, err := n.checkOwner(identity); isComplete || err != nil {
		return err
	}
	directoryLock, err := n.lockDirectory()
	if err != nil {
		return err
	}
	defer func() { _ = directoryLock.Close() }()
	if isComplete, err := n.checkOwner(identity); isComplete || err != nil {
		return err
	}
	if err := n.WriteFile(pendingIdentityFileName, encodeIdentity(identity)); err != nil {
		return err
	}
	if err := n.FS.RemoveAll(n.GetPath(diskspace.EngineDirectoryName)); err != nil {
		return err
	}
	if err := writeFiles(n); err != nil {
		return err
	}
	if err := n.FS.Rename(n.GetPath(pendingIdentityFileName), n.GetPath(identityFileName)); err != nil {
		return err
	}
	return errors.Join(n.SyncDirectory(path), raftlog.SyncAncestors(n.FS, path))
}

// checkOwner fails unless the directory is empty, or CreateDirectory has begun it for identity.
func (n *Node) checkOwner(identity *pb.NodeIdentity) (isComplete bool, err error) {
	// In this order, a concurrent rename does not hide both names.
	for _, name := range []string{pendingIdentityFileName, identityFileName} {
		data, err := n.ReadFile(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return false, err
		}
		owner, err := decodeIdentity(n.DataDirectory, data)
		if err == nil && owner.NodeId != identity.NodeId {
			err = fmt.Errorf("directory %s belongs to another node; use an empty directory", n.DataDirectory)
		}
		return name == identityFileName, err
	}
	return false, n.checkIsEmpty()
}
