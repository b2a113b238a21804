package backup

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/jobs/location/s3test"
	"github.com/cutwater/cutwater/test/knownbug"
)

// interruptRemoval leaves the backup as a prune has it just before the release of its copies.
func (b *backupTree) interruptRemoval(name string) {
	require.NoError(b.t, os.WriteFile(b.getPath(name+"/"+removalFileName), nil, 0o666))
	b.deleteBackup(name + "/" + checksumFileName)
}

// interruptMerge leaves the merged copy as Finish has it just before it writes checksumFileName.
func (b *backupTree) interruptMerge(name string) {
	require.NoError(b.t, os.WriteFile(b.getPath(name+"/"+markerFileName), nil, 0o666))
	b.deleteBackup(name + "/" + checksumFileName)
	// The hard link prevents the reuse of the inode, so a repeated merge has another InstanceID.
	for _, fileName := range b.listNames(name + "/" + RowFilePrefix + "*") {
		require.NoError(b.t, os.Link(b.getPath(fileName), b.t.TempDir()+"/link"))
	}
}

func TestPruneRemovesLastCopyAfterConcurrentRemovalOfSourceAndSibling(t *testing.T) {
	tree := newBackupTree(t)
	tree.writeMergedCopies("first", "second", false)
	tree.interruptRemoval("staging/1")
	tree.interruptRemoval("second/1")
	for _, rootName := range []string{"second", "staging", "second", "first"} {
		tree.pruneBackups(rootName, 1)
	}
	require.Equal(t, []string{"second/2", "staging/2"}, tree.listNames("s*/*"))
	knownbug.ExpectFailure(t, "concurrent-prunes-keep-merged-copy-permanently", func(t require.TestingT) {
		require.Equal(t, []string{"first/2"}, tree.listNames("first/*"))
	})
}

func TestS3PruneRemovesCopiesOnceTheyAreWritableAgain(t *testing.T) {
	server, tree := s3test.Start(t), newBackupTree(t)
	tree.remotePrefix = "s3://" + s3test.Bucket
	tree.writeMergedCopies("first", "s3-second", false)
	// isUnwritable treats this error like that of a full disk.
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/s3-second/") {
			s3test.RefuseRequest(http.StatusForbidden, "AccessDenied")(response, request, forward)
		} else {
			forward.ServeHTTP(response, request)
		}
	})
	t.Log(tree.runPrune("staging", false))
	server.SetInterceptor(nil)
	for _, rootName := range []string{"staging", "first", "s3-second"} {
		require.NoError(t, tree.runPrune(rootName, false))
	}
	require.Equal(t, []string{"staging/2"}, tree.listNames("staging/*"))
	oldest := tree.planOldestBackup("s3-second")
	knownbug.ExpectFailure(t, "prune-during-full-disk-keeps-merged-copies-permanently", func(t require.TestingT) {
		require.Equal(t, tree.remotePrefix+"/s3-second/2", oldest.Location, oldest.Reason)
		require.Equal(t, []string{"first/2"}, tree.listNames("first/*"))
	})
}

// pruneAfterRepeatedMerge merges root/1 twice into root/1-full, calls betweenMerges after the first merge, and prunes root.
func pruneAfterRepeatedMerge(t *testing.T, betweenMerges func(*backupTree)) (remainingNames []string) {
	tree := newBackupTree(t)
	tree.writeBackup("root/1", "")
	tree.mergeBackup("root/1", "root/1-full")
	betweenMerges(tree)
	tree.mergeBackup("root/1", "root/1-full")
	tree.writeBackup("root/2", "")
	tree.pruneBackups("root", 1)
	return tree.listNames("root/*")
}

func TestPruneRemovesSourceAndCopyOfRepeatedMerge(t *testing.T) {
	require.Equal(t, []string{"root/2"}, pruneAfterRepeatedMerge(t, func(tree *backupTree) { tree.interruptMerge("root/1-full") }))
}

func TestPruneRemovesSourceAndCopyOfTwiceInterruptedMerge(t *testing.T) {
	remainingNames := pruneAfterRepeatedMerge(t, func(tree *backupTree) {
		tree.interruptMerge("root/1-full")
		tree.startWriter("root/1-full")
	})
	knownbug.ExpectFailure(t, "killed-merge-keeps-source-and-copy-permanently", func(t require.TestingT) {
		require.Equal(t, []string{"root/2"}, remainingNames)
	})
}

func TestRepeatedMergeKeepsRecordOfCopyThatMayHaveIncrements(t *testing.T) {
	for variant, betweenMerges := range map[string]func(*backupTree){
		"it has the record of a copy": func(tree *backupTree) {
			tree.mergeBackup("root/1-full", "archive/1")
			tree.interruptMerge("root/1-full")
		},
		"the complete original is elsewhere": func(tree *backupTree) {
			tree.moveBackup("root/1-full", "archive/1")
			tree.copyBackup("archive/1", "root/1-full")
			tree.interruptMerge("root/1-full")
		},
	} {
		t.Run(variant, func(t *testing.T) { require.Contains(t, pruneAfterRepeatedMerge(t, betweenMerges), "root/1") })
	}
}

func TestRepeatedMergeWithEqualInstanceIDKeepsItsRecord(t *testing.T) {
	tree := newBackupTree(t)
	tree.writeBackup("root/1", "")
	reader, err := Open(t.Context(), tree.openDirectory("root/1"))
	require.NoError(t, err)
	for range 2 {
		// Without data files, the InstanceID depends only on the directory.
		writer := tree.startWriter("root/1-full")
		require.NoError(t, writer.AttachSource(t.Context(), reader))
		_, err = writer.Finish(t.Context(), *reader.Manifest)
		require.NoError(t, err)
		require.Len(t, tree.listNames("root/1/"+copyFilePrefix+"*"), 1)
		tree.interruptMerge("root/1-full")
	}
}
