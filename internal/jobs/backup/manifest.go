package backup

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/protocol/migration"
)

const (
	manifestFileName = "manifest.json"
	// checksumFileName is written last, in the format of sha256sum.
	checksumFileName = "SHA256SUMS"
	chunkFileSuffix  = ".chunks"
	// RowFilePrefix starts the names of the files of the second pass, which sort by their rows.
	RowFilePrefix = "rows"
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
	// IndexID is that of the index, and ChainID the ID of the first backup of the chain. Both are
	// absent before format version 4.
	IndexID client.Timestamp `json:"index_id,omitzero"`
	ChainID string           `json:"chain_id,omitempty"`
	// RecordsIncrements is set if only a release that writes a dependentRecord accepts the backup as a base.
	RecordsIncrements bool `json:"-"`
	// HasVerifiedChunks is set if all chunks of the chain, also of one that was merged, arrived with
	// checksums. Any other backup may lack rows although its files are intact.
	HasVerifiedChunks bool `json:"verified_chunks,omitempty"`
	// InstanceID is the result of computeInstanceID when the backup was written. It is set with RecordsIncrements.
	InstanceID string `json:"instance_id,omitempty"`
	// Base is set in an increment.
	Base BaseReference `json:"base,omitzero"`
	// Range has the rows of the partition, and is the same throughout a chain.
	Range Range `json:"range,omitempty"`
	// RetainChangesMilliseconds is the age of Snapshot up to which its pin keeps it, or zero without a pin.
	RetainChangesMilliseconds int64 `json:"retain_changes_ms,omitempty"`
	// PinID replaces ChainID in the name of the pin, once the chain has changed its retention.
	PinID string `json:"pin_id,omitempty"`
	// PinRetentionMilliseconds is the greatest retention of the backups that share the pin, if they differ.
	PinRetentionMilliseconds int64 `json:"pin_retention_ms,omitempty"`
	// PinCandidate is the snapshot of this backup or of an earlier one, to which the pin can advance later.
	PinCandidate PinCandidate `json:"pin_candidate,omitzero"`
	// SchemaVersion is the api.BackupSchemaVersion of the release that wrote the backup.
	SchemaVersion string         `json:"schema_version"`
	Observers     []api.Observer `json:"observers"`
	Files         []File         `json:"files"`
}

// storedManifest is the content of the manifest file.
type storedManifest struct {
	Manifest
	// RecordedChainID replaces ChainID if RecordsIncrements is set.
	RecordedChainID string `json:"recorded_chain_id,omitempty"`
}

func encodeManifest(manifest Manifest) ([]byte, error) {
	stored := storedManifest{Manifest: manifest}
	if manifest.RecordsIncrements {
		stored.ChainID, stored.RecordedChainID = "", manifest.ChainID
	}
	encoded, err := json.MarshalIndent(stored, "", "  ")
	return append(encoded, '\n'), err
}

// PinCandidate measures the age of a snapshot by the lag of a pin, which no clock step changes.
type PinCandidate struct {
	Snapshot api.BackupSnapshot `json:"snapshot"`
	// Checkpoint and LagMilliseconds are those of the pin at an instant after Snapshot.
	Checkpoint      api.BackupSnapshot `json:"checkpoint"`
	LagMilliseconds int64              `json:"lag_ms"`
}

// BaseReference names the backup to which an increment applies.
type BaseReference struct {
	ID string `json:"id"`
	// Location is a result of location.FormatReference.
	Location string `json:"location"`
}

// IsIncrement reports whether the row files have only the changes since Base.
func (m *Manifest) IsIncrement() bool { return m.Base.ID != "" }

// File is the chunks of one range of rows.
type File struct {
	Name       string `json:"name"`
	ByteCount  int64  `json:"bytes"`
	ChunkCount int64  `json:"chunks"`
	SHA256     string `json:"sha256"`
	Range      Range  `json:"range,omitempty"`

	// rows is the decoded Range.
	rows span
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

func (m *Manifest) decodeRanges() error {
	_, err := m.Range.decode()
	for index := 0; index < len(m.Files) && err == nil; index++ {
		m.Files[index].rows, err = m.Files[index].Range.decode()
	}
	return err
}

func decodeManifest(encoded []byte) (*Manifest, error) {
	// Another version may give the other fields other types.
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	stored := &storedManifest{}
	if json.Unmarshal(encoded, &header) == nil && (header.FormatVersion < migration.MinBackupVersion || header.FormatVersion > migration.BackupVersion) {
		return nil, fmt.Errorf("the backup has format version %d; this release reads versions %d to %d", header.FormatVersion, migration.MinBackupVersion, migration.BackupVersion)
	}
	if err := json.Unmarshal(encoded, stored); err != nil {
		return nil, fmt.Errorf("the backup is damaged: %s: %w", manifestFileName, err)
	}
	manifest := &stored.Manifest
	if stored.RecordedChainID != "" {
		manifest.ChainID, manifest.RecordsIncrements = stored.RecordedChainID, true
	}
	if err := manifest.decodeRanges(); err != nil {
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
