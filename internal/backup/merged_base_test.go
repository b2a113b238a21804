package backup

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/location"
	"github.com/cutwater/cutwater/internal/location/s3test"
	"github.com/cutwater/cutwater/test/knownbug"
)

func TestPruneReleasesTwoMergedBasesOfOneSource(t *testing.T) {
	tree := newBackupTree(t)
	tree.writeBackup("staging/0", "")
	tree.writeBackup("staging/1", "staging/0")
	for _, rootName := range []string{"local", "remote"} {
		tree.mergeBackup("staging/1", rootName+"/1-full")
		tree.writeBackup(rootName+"/2", rootName+"/1-full")
	}
	for _, rootName := range []string{"staging", "local", "remote"} {
		tree.writeBackup(rootName+"/3", "")
	}
	for _, rootName := range slices.Repeat([]string{"staging", "local", "remote"}, 2) {
		tree.pruneBackups(rootName, 1)
	}
	require.Equal(t, []string{"local/3", "remote/3", "staging/3"}, tree.listNames("*/*"))
}

// The move stands for any outage of the source, such as that of an S3 server.
func TestPruneKeepsMergedBaseAfterOutageOfItsSource(t *testing.T) {
	tree := newBackupTree(t)
	tree.writeBackup("source/0", "")
	tree.writeBackup("source/1", "source/0")
	tree.mergeBackup("source/1", "root/1-full")
	tree.moveBackup("source", "unavailable")
	tree.writeBackup("archive/2", "root/1-full")
	tree.moveBackup("unavailable", "source")
	tree.deleteBackup("root/1-full")
	tree.mergeBackup("source/1", "root/1-full")
	tree.writeBackup("root/3", "")
	require.True(t, tree.isIntact("archive/2"))
	tree.pruneBackups("root", 1)
	knownbug.ExpectFailure(t, "prune-removes-merged-base-after-source-outage", func(t require.TestingT) { require.True(t, tree.isIntact("archive/2")) })
}

func TestS3SourceOfBaseDoesNotDelayLocalIncrement(t *testing.T) {
	server, tree := s3test.Start(t), newBackupTree(t)
	tree.writeBackup("0", "")
	base := location.Local(tree.getPath("0"))
	require.NoError(t, dependentRecord{Location: "s3://" + s3test.Bucket + "/0", ID: "1"}.writeFile(t.Context(), base, sourceFileName))
	server.SetInterceptor(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) { <-request.Context().Done() })

	writer := tree.startWriter("1")
	require.NoError(t, writer.AttachBase(t.Context(), base, BaseReference{"1", "../0"}))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	require.NoError(t, writer.ConfirmBase(ctx, "2"))
	knownbug.ExpectFailure(t, "prune-local-increment-waits-for-s3-source", func(t require.TestingT) { require.NoError(t, ctx.Err()) })
}
