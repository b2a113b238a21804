package api

import (
	"fmt"
	"strings"

	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/linkindex"
)

// version8SchemaSuffix ends the schema version of a backup of cluster version 8. The command of each
// release copies that value into its manifest, and the gateways of v0.4.0 refuse to restore it.
const version8SchemaSuffix = "-cluster8"

// FormatBackupSchemaVersion returns the schema version of a backup that is taken at clusterVersion.
func FormatBackupSchemaVersion(clusterVersion uint32) string {
	if clusterVersion >= migration.ClusterVersion8 {
		return linkindex.SchemaVersion + version8SchemaSuffix
	}
	return linkindex.SchemaVersion
}

// CheckBackupSchemaVersion fails unless this release reads a backup with schemaVersion.
func CheckBackupSchemaVersion(schemaVersion string) (needsClusterVersion8 bool, _ error) {
	indexVersion, needsClusterVersion8 := strings.CutSuffix(schemaVersion, version8SchemaSuffix)
	if !linkindex.IsSupportedSchema(indexVersion) {
		return false, fmt.Errorf("the backup has link index schema version %.20q; this release reads versions up to %q", schemaVersion, linkindex.SchemaVersion)
	}
	return needsClusterVersion8, nil
}

// NewClusterVersionError refuses the restore of a backup of cluster version 8 into the earlier clusterVersion.
func NewClusterVersionError(clusterVersion uint32) error {
	return fmt.Errorf("the backup needs cluster version %d, but the cluster has version %d; upgrade all nodes, and run 'cutwater upgrade finalize'",
		migration.ClusterVersion8, clusterVersion)
}
