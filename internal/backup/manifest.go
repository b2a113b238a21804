// Package backup writes and reads the directory of a backup, which docs/format.md
// describes.
package backup

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/migration"
)

const (
	manifestFileName = "manifest.json"
	// checksumFileName is written last, in the format of sha256sum.
	checksumFileName = "SHA256SUMS"
	chunkFileSuffix  = ".chunks"
	// chunkHeaderBytes is the size of the big-endian length before each chunk.
	chunkHeaderBytes = 4
)

// Manifest describes a backup.
type Manifest struct {
	FormatVersion int `json:"format_version"`
	// Partition is set if the directory has only one share of the backup.
	Partition client.Partition `json:"partition,omitzero"`
	// ID is unique to the backup, and the same in all its partitions.
	ID       string             `json:"id"`
	Snapshot api.BackupSnapshot `json:"snapshot"`
	// SchemaVersion is that of the link index.
	SchemaVersion string         `json:"schema_version"`
	Observers     []api.Observer `json:"observers"`
	Files         []File         `json:"files"`
}

// File is the chunks of one range of rows.
type File struct {
	Name       string `json:"name"`
	ByteCount  int64  `json:"bytes"`
	ChunkCount int64  `json:"chunks"`
	SHA256     string `json:"sha256"`
}

// CountBytes returns the size of all the files.
func (m *Manifest) CountBytes() (byteCount int64) {
	for _, file := range m.Files {
		byteCount += file.ByteCount
	}
	return byteCount
}

// formatChecksums returns the content of the checksum file for a manifest and its encoding.
func formatChecksums(manifest *Manifest, encoded []byte) []byte {
	checksums := fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(encoded), manifestFileName)
	for _, file := range manifest.Files {
		checksums = fmt.Appendf(checksums, "%s  %s\n", file.SHA256, file.Name)
	}
	return checksums
}

func decodeManifest(encoded []byte) (*Manifest, error) {
	// Another version may give the other fields other types.
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	manifest := &Manifest{}
	if json.Unmarshal(encoded, &header) == nil && (header.FormatVersion < migration.MinBackupVersion || header.FormatVersion > migration.BackupVersion) {
		return nil, fmt.Errorf("the backup has format version %d; this release reads versions %d to %d", header.FormatVersion, migration.MinBackupVersion, migration.BackupVersion)
	}
	if err := json.Unmarshal(encoded, manifest); err != nil {
		return nil, fmt.Errorf("the backup is damaged: %s: %w", manifestFileName, err)
	}
	for _, file := range manifest.Files {
		if file.ByteCount < 0 {
			return nil, fmt.Errorf("the backup is damaged: %s gives %s a size of %d", manifestFileName, file.Name, file.ByteCount)
		}
	}
	// The last step of a restore would refuse it, and leave the cluster closed.
	for _, observer := range manifest.Observers {
		if _, err := observer.DecodeSubscription(); err != nil {
			return nil, fmt.Errorf("the backup is damaged: %s: %w", manifestFileName, err)
		}
	}
	return manifest, nil
}
