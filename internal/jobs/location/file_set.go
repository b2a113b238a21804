package location

import (
	"bytes"
	"context"
	"io"
)

const (
	// StagingDirectoryName is the subdirectory for the state of unpublished files.
	StagingDirectoryName = ".cutwater-export"
	// CheckpointName is the file of FileSet.WriteCheckpoint.
	CheckpointName = StagingDirectoryName + "/checkpoint"
)

// FileSet replaces the files of a directory that have fixed names, such as those of an export. A reader
// never finds files of two sets, and once Publish has succeeded, no request of an earlier writer changes
// them. The methods for different files may be called concurrently.
type FileSet interface {
	// GetGeneration changes with each complete publication, if a checkpoint can outlast one.
	GetGeneration() string
	// BeginFile returns an empty staged file.
	BeginFile(ctx context.Context, name string) (Staged, error)
	// AppendFile replaces all that follows staged by content. The result is durable.
	AppendFile(ctx context.Context, staged Staged, content io.Reader) (Staged, error)
	// HasFile reports whether AppendFile can continue after staged.
	HasFile(ctx context.Context, staged Staged) (bool, error)
	// WriteCheckpoint durably replaces CheckpointName. A reader may find any content that a writer has passed.
	WriteCheckpoint(ctx context.Context, content []byte) error
	// CheckCurrent fails with ErrLocked if another writer has begun to publish since the set was opened.
	CheckCurrent(ctx context.Context) error
	// Publish makes record appear, and then replaces all files that have one of names by files.
	// It includes CheckCurrent.
	Publish(ctx context.Context, record Staged, files []Staged, names []string) error
	// Discard deletes those of files that are not published, and StagingDirectoryName.
	Discard(ctx context.Context, files []Staged) error
	Close()
}

// Staged describes the start of an unpublished file. Another process can continue it.
type Staged struct {
	Name      string
	ByteCount int64
	// Checksum is the CRC-32 of those bytes.
	Checksum uint32 `json:",omitempty"`
	// Upload and PartTags are those of a multipart upload to S3, and Tail is too short for a part.
	Upload   upload   `json:",omitzero"`
	PartTags []string `json:",omitempty"`
	Tail     []byte   `json:",omitempty"`
	// Placeholder is the upload that hides the earlier object with this name.
	Placeholder upload `json:",omitzero"`
}

// placeholderContent is no valid file of any format, so a reader fails as it would for a missing file.
const placeholderContent = "This file is being replaced. If that was interrupted, run the command again.\n"

// IsPlaceholder reports whether an object with content stands for a missing file.
func IsPlaceholder(content []byte) bool { return bytes.Equal(content, []byte(placeholderContent)) }
