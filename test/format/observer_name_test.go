package format

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
)

// The fixture is a backup of version 3. Its only rows are the index's metadata, and one
// that has notified this observer.
func TestStoredBackupWithObserverNameInBase64Restores(t *testing.T) {
	t.Parallel()
	s := startSystem(t, clustertest.Options{})
	s.startGateway()
	s.runCommand("", "restore", "--input-dir", "testdata/observer-name-backup-3")
	progress, err := observer.GetProgress(t.Context(), s.client, observer.Observer{Name: "name\xc3", Table: "events", Column: "e"})
	require.NoError(t, err)
	require.Equal(t, 1, progress.Backlog)
}
