package pb

import (
	"fmt"
	"strings"
)

// InitialLoadPrefix starts the RestoreState.BackupId of an initial load. That ID describes the load in words.
const InitialLoadPrefix = "initial load"

// DescribeImport returns a noun phrase for the restore or the initial load with backupID.
func DescribeImport(backupID string) string {
	if strings.HasPrefix(backupID, InitialLoadPrefix) {
		return backupID
	}
	return fmt.Sprintf("restore of backup %q", backupID)
}
