package backup

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/jobs/location/s3test"
	"github.com/cutwater/cutwater/test/knownbug"
)

func TestS3OutageLeavesNoRecordOfRemovedIncrement(t *testing.T) {
	server, tree := s3test.Start(t), newBackupTree(t)
	tree.remotePrefix = "s3://" + s3test.Bucket
	tree.writeBackup("s3/1", "")
	tree.writeBackup("root/2", "s3/1")
	tree.writeBackup("root/3", "")
	tree.writeBackup("s3/4", "")
	server.SetInterceptor(s3test.RefuseRequest(http.StatusBadRequest, "InvalidRequest"))
	require.NoError(t, tree.runPrune("root", false))
	server.SetInterceptor(nil)
	require.NoError(t, tree.runPrune("root", false))
	require.Equal(t, []string{"root/3"}, tree.listNames("root/*"))
	decision := tree.planOldestBackup("s3")
	knownbug.ExpectFailure(t, "prune-during-s3-outage-keeps-backups-permanently", func(t require.TestingT) { require.Equal(t, ActionRemove, decision.Action) })
}
