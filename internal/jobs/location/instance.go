package location

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
)

// GetInstanceID distinguishes a directory and its file fileName from each copy of them, also from one
// that has replaced them. A local rename keeps the result. If fileName is empty, only the directory counts.
func GetInstanceID(ctx context.Context, directory Directory, fileName string) (string, error) {
	if local, isLocal := directory.(Local); isLocal {
		directoryID, err := getInodeID(local.String())
		if err != nil || fileName == "" {
			return directoryID, err
		}
		fileID, err := getInodeID(local.getPath(fileName))
		return directoryID + " " + fileID, err
	} else if fileName == "" {
		return directory.String(), nil
	}
	// A listing also has the archived objects, which cannot be opened.
	entries, err := directory.ListEntries(ctx)
	if err != nil {
		return "", err
	}
	index := slices.IndexFunc(entries, func(entry fs.FileInfo) bool { return entry.Name() == fileName })
	if index < 0 {
		return "", fmt.Errorf("%s/%s: %w", directory, fileName, fs.ErrNotExist)
	}
	return fmt.Sprintf("%s %d", directory, entries[index].ModTime().Unix()), nil
}

// getInodeID has no device number, which can change at each mount.
func getInodeID(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	// The number of a deleted inode is reused.
	return fmt.Sprintf("%d@%d", info.Sys().(*syscall.Stat_t).Ino, getBirthTime(path)), nil
}
