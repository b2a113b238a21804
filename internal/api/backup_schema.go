package api

import (
	"fmt"
	"strings"

	"github.com/cutwater/cutwater/linkindex"
)

// BackupSchemaVersion is the schema version in the manifest of a new backup.
const BackupSchemaVersion = linkindex.SchemaVersion + backupSchemaSuffix

// backupSchemaSuffix marks a backup that may have the digests of blocked pages, which v0.4.0 would misread.
const backupSchemaSuffix = "-cluster8"

// CheckBackupSchemaVersion fails unless this release reads a backup with schemaVersion.
func CheckBackupSchemaVersion(schemaVersion string) error {
	if !linkindex.IsSupportedSchema(strings.TrimSuffix(schemaVersion, backupSchemaSuffix)) {
		return fmt.Errorf("the backup has link index schema version %.20q; this release reads versions up to %q",
			schemaVersion, linkindex.SchemaVersion)
	}
	return nil
}
