// Package location reads and writes the files of a local directory or of an S3 prefix.
package location

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
)

// Directory is a local directory or an S3 prefix. Names have slashes. An error for a missing
// file wraps fs.ErrNotExist. All methods are safe for concurrent use.
type Directory interface {
	// String returns a path or a URL for Open.
	String() string
	// GetSubdirectory sends no request.
	GetSubdirectory(name string) Directory
	// Lock creates the directory, and excludes other callers until unlock or the end of the
	// process. lockContext ends if the lock is lost, and no change under it then starts.
	Lock(ctx context.Context) (lockContext context.Context, unlock func(), err error)
	// ListEntries returns the files and subdirectories, by name.
	ListEntries(ctx context.Context) ([]fs.FileInfo, error)
	OpenFile(ctx context.Context, name string) (File, error)
	// WriteFile replaces a file atomically and durably.
	WriteFile(ctx context.Context, name string, content io.Reader) error
	// RemoveFile durably removes a file or an empty subdirectory, if it exists.
	RemoveFile(ctx context.Context, name string) error
	// OpenFileSet creates the directory. It may fail with ErrLocked while another set is open.
	OpenFileSet(ctx context.Context) (FileSet, error)
}

// lockFileName is the file of Directory.Lock. ListEntries omits the names that start with it.
const lockFileName = ".cutwater-lock"

// File is an open file or object.
type File interface {
	fs.File
	io.ReaderAt
	io.Seeker
}

const s3Scheme = "s3://"

// schemePattern also matches the URL that a library for paths has cleaned to "s3:/BUCKET".
var schemePattern = regexp.MustCompile(`^(?i:[a-z][a-z0-9+.-]*://|s3:/)`)

// IsURL reports whether text has a scheme, and so is no local path.
func IsURL(text string) bool { return schemePattern.MatchString(text) }

// Validate accepts a path and s3://BUCKET/PREFIX. It sends no request.
func Validate(text string) (err error) {
	if IsURL(text) {
		_, _, err = parseURL(text)
	}
	return err
}

var bucketPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{2,254}$`)

// parseURL decodes no escapes, like the AWS command line.
func parseURL(text string) (bucket, key string, err error) {
	if scheme := schemePattern.FindString(text); !strings.EqualFold(scheme, s3Scheme) {
		return "", "", fmt.Errorf("the scheme %s is not supported, expected a local path or s3://BUCKET/PREFIX", scheme)
	}
	if bucket, key, _ = strings.Cut(text[len(s3Scheme):], "/"); !bucketPattern.MatchString(bucket) {
		return "", "", fmt.Errorf("the bucket is %.100q, expected s3://BUCKET/PREFIX with 3 or more letters, digits, dots or hyphens", bucket)
	}
	return bucket, key, nil
}

// Open returns the directory of a path or a URL, which need not exist.
func Open(ctx context.Context, text string) (Directory, error) {
	if IsURL(text) {
		return openPrefix(ctx, text)
	}
	return Local(text), nil
}

// FormatReference returns the location of target for OpenReference. It is relative to origin,
// unless they are in different buckets or only one is local. Both must exist.
func FormatReference(origin, target Directory) (string, error) {
	targetPrefix, isTargetRemote := target.(*prefix)
	originPrefix, isOriginRemote := origin.(*prefix)
	if isTargetRemote && isOriginRemote && targetPrefix.bucket == originPrefix.bucket {
		return originPrefix.formatReference(targetPrefix), nil
	} else if isTargetRemote {
		return target.String(), nil
	}
	targetPath, err := resolvePath(target.String())
	if err != nil || isOriginRemote {
		return targetPath, err
	}
	originPath, err := resolvePath(origin.String())
	if err != nil {
		return "", err
	}
	return filepath.Rel(originPath, targetPath)
}

// OpenReference is the inverse of FormatReference.
func OpenReference(ctx context.Context, origin Directory, reference string) (Directory, error) {
	if IsURL(reference) || filepath.IsAbs(reference) {
		return Open(ctx, reference)
	} else if remote, isRemote := origin.(*prefix); isRemote {
		return remote.openReference(ctx, reference)
	}
	originPath, err := resolvePath(origin.String())
	return Local(filepath.Join(originPath, reference)), err
}

// ResolveLinks returns directory under a name that is absolute, and has no symbolic link.
func ResolveLinks(directory Directory) (Directory, error) {
	if local, isLocal := directory.(Local); isLocal {
		path, err := resolvePath(string(local))
		return Local(path), err
	}
	return directory, nil
}

// IsPermissionError reports whether err is the refusal of a change that the caller may not make.
func IsPermissionError(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

// IsSpaceError reports whether err is due to a full disk or an exhausted quota.
func IsSpaceError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// ReadFile returns the content of a file.
func ReadFile(ctx context.Context, directory Directory, name string) ([]byte, error) {
	file, err := directory.OpenFile(ctx, name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(file)
}

// WriteBytes is Directory.WriteFile for content in memory.
func WriteBytes(ctx context.Context, directory Directory, name string, content []byte) error {
	return directory.WriteFile(ctx, name, bytes.NewReader(content))
}
