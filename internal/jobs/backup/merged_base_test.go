package backup

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/internal/jobs/location/s3test"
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
	for variant, changeBase := range map[string]func(*backupTree){
		"intact":                 func(*backupTree) {},
		"altered":                func(tree *backupTree) { tree.damageBackup("root/1-full", false) },
		"deleted":                func(tree *backupTree) { tree.deleteBackup("root/1-full") },
		"merged again":           func(tree *backupTree) { tree.deleteBackup("root/1-full"); tree.mergeBackup("source/1", "root/1-full") },
		"merged again elsewhere": func(tree *backupTree) { tree.deleteBackup("root/1-full"); tree.mergeBackup("source/1", "root/other") },
	} {
		t.Run(variant, func(t *testing.T) {
			tree := newBackupTree(t)
			tree.writeBackup("source/0", "")
			tree.writeBackup("source/1", "source/0")
			tree.mergeBackup("source/1", "root/1-full")
			tree.moveBackup("source", "unavailable")
			tree.writeBackup("archive/2", "root/1-full")
			tree.moveBackup("unavailable", "source")
			changeBase(tree)
			expected := tree.findRestorableBackups()["archive/2"]
			require.NotZero(t, expected)
			for _, rootName := range []string{"root", "source"} {
				tree.writeBackup(rootName+"/3", "")
				tree.pruneBackups(rootName, 1)
				require.Equal(t, expected, tree.findRestorableBackups()["archive/2"], rootName)
			}
			require.Equal(t, variant == "intact", len(tree.listNames("source/*")) == 1)
		})
	}
}

func TestPruneKeepsOtherCopyOfLostBaseAfterRemovalOfTheirSource(t *testing.T) {
	for _, baseName := range []string{"local/1", "remote/1"} {
		tree := newBackupTree(t)
		tree.writeBackup("staging/0", "")
		tree.writeBackup("staging/1", "staging/0")
		tree.mergeBackup("staging/1", "local/1")
		tree.mergeBackup("staging/1", "remote/1")
		for _, rootName := range []string{"staging", "local", "remote"} {
			tree.writeBackup(rootName+"/3", "")
		}
		tree.pruneBackups("staging", 1)
		require.Equal(t, []string{"staging/3"}, tree.listNames("staging/*"))
		tree.writeBackup("archive/2", baseName)
		tree.deleteBackup(baseName)
		tree.pruneBackups("local", 1)
		tree.pruneBackups("remote", 1)
		require.Contains(t, tree.findRestorableBackups(), "archive/2", baseName)
	}
}

func TestPruneRemovesSourceOfCopyThatIsNotMissing(t *testing.T) {
	for variant, changeCopy := range map[string]func(*backupTree){
		"pruned":  func(tree *backupTree) { tree.pruneBackups("archive", 1) },
		"renamed": func(tree *backupTree) { tree.moveBackup("archive/1-full", "root/1-full") },
		"renamed and pruned": func(tree *backupTree) {
			tree.moveBackup("archive/1-full", "archive/other")
			tree.pruneBackups("archive", 1)
		},
		"interrupted merge": func(tree *backupTree) {
			reader, err := Open(tree.t.Context(), location.Local(tree.getPath("root/1")))
			require.NoError(tree.t, err)
			require.NoError(tree.t, tree.startWriter("archive/other").AttachSource(tree.t.Context(), reader))
			tree.deleteBackup("archive/other")
		},
	} {
		t.Run(variant, func(t *testing.T) {
			tree := newBackupTree(t)
			tree.writeBackup("root/0", "")
			tree.writeBackup("root/1", "root/0")
			tree.mergeBackup("root/1", "archive/1-full")
			tree.writeBackup("root/2", "")
			tree.writeBackup("archive/3", "")
			changeCopy(tree)
			tree.pruneBackups("root", 1)
			require.Empty(t, tree.listNames("root/[01]"))
		})
	}
}

// A source that was read-only during the merge and the increment has neither record.
func TestPruneKeepsUnwritableSourceOfLostCopyWithIncrement(t *testing.T) {
	tree := newBackupTree(t)
	tree.writeBackup("root/0", "")
	tree.mergeBackup("root/0", "archive/0")
	tree.writeBackup("archive/1", "archive/0")
	tree.writeBackup("root/2", "")
	for _, name := range append(tree.listNames("root/0/"+copyFilePrefix+"*"), tree.listNames("root/0/"+dependentFilePrefix+"*")...) {
		tree.deleteBackup(name)
	}
	tree.deleteBackup("archive/0")
	require.Contains(t, tree.findRestorableBackups(), "archive/1")
	tree.pruneBackups("root", 1)
	knownbug.ExpectFailure(t, "prune-removes-base-of-copied-increment", func(t require.TestingT) { require.Contains(t, tree.findRestorableBackups(), "archive/1") })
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
	require.NoError(t, ctx.Err())
}
