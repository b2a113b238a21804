package restart

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	bootIDPath = "/proc/sys/kernel/random/boot_id"
	// dataLinkName is a symbolic link to the data directory, by which a record is found
	// to be obsolete.
	dataLinkName = "data"
	// maxRetainedRecordCount is more nodes than a machine runs. A record takes a few KiB.
	maxRetainedRecordCount = 64
)

// PrepareDirectory returns the directory for the record of a node, which it creates:
//
//	BASE/cutwater-UID/BOOT_ID-NODE_ID
//
// BASE is $RUNTIME_DIRECTORY, which systemd sets, or else /dev/shm. It must be in memory: a
// record on a disk could be rolled back with the data. The boot ID keeps a record that was
// copied to another machine or boot from being used.
func PrepareDirectory(nodeID uint64, dataDirectory string) (string, error) {
	// systemd separates several directories by colons.
	base, _, _ := strings.Cut(cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), "/dev/shm"), ":")
	userDirectory, err := createUserDirectory(base, os.Geteuid())
	if err != nil {
		return "", err
	}
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return "", err
	}
	if dataDirectory, err = filepath.Abs(dataDirectory); err != nil {
		return "", err
	}
	directory := filepath.Join(userDirectory, fmt.Sprintf("%s-%016x", strings.TrimSpace(string(bootID)), nodeID))
	removeObsoleteRecords(userDirectory, directory)
	linkPath := filepath.Join(directory, dataLinkName)
	return directory, errors.Join(os.MkdirAll(directory, 0o700), os.RemoveAll(linkPath), os.Symlink(dataDirectory, linkPath))
}

// createUserDirectory returns a directory in memory that no other user can write or replace.
func createUserDirectory(base string, userID int) (string, error) {
	if !filepath.IsAbs(base) {
		return "", fmt.Errorf("RUNTIME_DIRECTORY %q is not an absolute path", base)
	}
	base, err := filepath.EvalSymlinks(base)
	if err != nil {
		return "", err
	}
	if !isOnTmpfs(base) {
		return "", fmt.Errorf("%s is not on a tmpfs", base)
	}
	var status unix.Stat_t
	for path := base; path != "/"; path = filepath.Dir(path) {
		if err := unix.Stat(path, &status); err != nil || (status.Mode&0o022 != 0 && status.Mode&unix.S_ISVTX == 0) {
			return "", errors.Join(fmt.Errorf("%s has mode %04o, so other users can replace what it holds", path, status.Mode&0o7777), err)
		}
	}
	directory := filepath.Join(base, fmt.Sprintf("cutwater-%d", userID))
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	if err := unix.Lstat(directory, &status); err != nil || status.Mode&(unix.S_IFMT|0o077) != unix.S_IFDIR || int(status.Uid) != userID {
		return "", errors.Join(fmt.Errorf("%s is not a directory of user %d with mode 0700", directory, userID), err)
	}
	return directory, nil
}

func isOnTmpfs(path string) bool {
	var fileSystem unix.Statfs_t
	return unix.Statfs(path, &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC
}

// removeObsoleteRecords frees the memory of the records, other than the one in ownDirectory,
// that no process uses and whose data directory is gone. An error leaves a record to the
// next start.
//
// The data directory of a stopped node in another container appears to be gone too, so
// nothing is removed until there are more than maxRetainedRecordCount records.
func removeObsoleteRecords(userDirectory, ownDirectory string) {
	entries, _ := os.ReadDir(userDirectory)
	if len(entries) <= maxRetainedRecordCount {
		return
	}
	for _, entry := range entries {
		directory := filepath.Join(userDirectory, entry.Name())
		// A directory without the link is being prepared.
		dataDirectory, err := os.Readlink(filepath.Join(directory, dataLinkName))
		if err != nil || directory == ownDirectory {
			continue
		}
		if _, err := os.Stat(dataDirectory); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if lock, err := vfs.Default.Lock(filepath.Join(directory, lockFileName)); err == nil {
			_ = os.RemoveAll(directory)
			_ = lock.Close()
		}
	}
}
