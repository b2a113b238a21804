package backup

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/internal/jobs/location/s3test"
	"github.com/cutwater/cutwater/test/knownbug"
)

// planOldestBackup returns the decision on the oldest backup under rootName.
func (b *backupTree) planOldestBackup(rootName string) *PruneDecision {
	decisions, err := PlanPruning(b.t.Context(), b.openDirectory(rootName), 1, false)
	require.NoError(b.t, err)
	return decisions[len(decisions)-1]
}

func (b *backupTree) runPrune(rootName string, acceptsUnrecorded bool) error {
	decisions, err := PlanPruning(b.t.Context(), b.openDirectory(rootName), 1, acceptsUnrecorded)
	if err != nil {
		return err
	}
	return ApplyPruning(b.t.Context(), decisions)
}

// requireLinkedCopies requires that the backup "1" of each root is removable only while the other exists.
func (b *backupTree) requireLinkedCopies(firstRootName, secondRootName string) {
	for rootName, otherRootName := range map[string]string{firstRootName: secondRootName, secondRootName: firstRootName} {
		decision := b.planOldestBackup(rootName)
		require.Equal(b.t, ActionRemove, decision.Action, "%s: %s", rootName, decision.Reason)
		other := b.openDirectory(otherRootName + "/1")
		manifest, err := location.ReadFile(b.t.Context(), other, manifestFileName)
		require.NoError(b.t, err)
		require.NoError(b.t, other.RemoveFile(b.t.Context(), manifestFileName))
		require.Equal(b.t, ActionKeepUnrecorded, b.planOldestBackup(rootName).Action, rootName)
		require.NoError(b.t, location.WriteBytes(b.t.Context(), other, manifestFileName, manifest))
	}
}

// writeMergedCopies writes staging/1 with a copy in each of two roots, and a newer backup in all three.
// With isChained, the first root has the source of staging/1 instead.
func (b *backupTree) writeMergedCopies(firstRootName, secondRootName string, isChained bool) {
	sourceName, copyName := "staging/1", firstRootName+"/1"
	if isChained {
		sourceName, copyName = copyName, sourceName
	}
	b.writeBackup(sourceName, "")
	b.mergeBackup(sourceName, copyName)
	b.mergeBackup("staging/1", secondRootName+"/1")
	for _, rootName := range []string{"staging", firstRootName, secondRootName} {
		b.writeBackup(rootName+"/2", "")
	}
}

func TestS3PruneLinksCopiesAfterFailureOfEachRequest(t *testing.T) {
	server := s3test.Start(t)
	for _, isChained := range []bool{false, true} {
		for failedNumber := int64(1); ; failedNumber++ {
			tree := newBackupTree(t)
			tree.remotePrefix = fmt.Sprintf("s3://%s/%t-%d", s3test.Bucket, isChained, failedNumber)
			tree.writeMergedCopies("s3-first", "s3-second", isChained)
			var requestCount atomic.Int64
			server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
				if requestCount.Add(1) == failedNumber {
					s3test.RefuseRequest(http.StatusBadRequest, "InvalidRequest")(response, request, forward)
				} else {
					forward.ServeHTTP(response, request)
				}
			})
			t.Log(tree.remotePrefix, tree.runPrune("staging", false))
			server.SetInterceptor(nil)
			require.NoError(t, tree.runPrune("staging", false))
			require.Equal(t, []string{"staging/2"}, tree.listNames("staging/*"))
			tree.requireLinkedCopies("s3-first", "s3-second")
			if requestCount.Load() < failedNumber {
				require.Greater(t, failedNumber, int64(10))
				break
			}
		}
	}
}

func TestS3PruneReportsErrorOfUnreadableCopy(t *testing.T) {
	server := s3test.Start(t)
	for _, isChained := range []bool{false, true} {
		tree := newBackupTree(t)
		tree.remotePrefix = fmt.Sprintf("s3://%s/%t", s3test.Bucket, isChained)
		tree.writeMergedCopies("s3-first", "second", isChained)
		server.SetInterceptor(s3test.RefuseRequest(http.StatusForbidden, "SignatureDoesNotMatch"))
		decision := tree.planOldestBackup("staging")
		require.Equal(t, ActionKeepUnrecorded, decision.Action)
		require.Contains(t, decision.Reason, "SignatureDoesNotMatch")
		require.Contains(t, decision.Reason, tree.remotePrefix+"/s3-first/1")
		require.NotRegexp(t, "missing|delete", decision.Reason)

		require.NoError(t, tree.runPrune("staging", true))
		server.SetInterceptor(nil)
		require.Equal(t, []string{"staging/2"}, tree.listNames("staging/*"))
		require.Equal(t, ActionKeepUnrecorded, tree.planOldestBackup("second").Action)
	}
}

func TestS3PruneKeepsSuccessorThatCannotRecordOtherCopy(t *testing.T) {
	server, tree := s3test.Start(t), newBackupTree(t)
	tree.remotePrefix = "s3://" + s3test.Bucket
	tree.writeMergedCopies("s3-first", "s3-second", false)
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, copyFilePrefix) {
			s3test.RefuseRequest(http.StatusForbidden, "AccessDenied")(response, request, forward)
		} else {
			forward.ServeHTTP(response, request)
		}
	})
	tree.pruneBackups("staging", 1)
	for _, rootName := range []string{"s3-first", "s3-second"} {
		require.Equal(t, ActionKeepUnrecorded, tree.planOldestBackup(rootName).Action, rootName)
	}
}

func TestS3PruneLinksCopiesOfRenamedSourceButNotOfItsMirror(t *testing.T) {
	s3test.Start(t)
	tree := newBackupTree(t)
	tree.remotePrefix = "s3://" + s3test.Bucket
	tree.writeMergedCopies("s3-first", "s3-second", false)
	tree.copyBackup("staging", "mirror")
	tree.moveBackup("staging", "renamed")
	require.NoError(t, tree.runPrune("mirror", true))
	require.Equal(t, ActionKeepUnrecorded, tree.planOldestBackup("s3-first").Action)
	tree.pruneBackups("renamed", 1)
	tree.requireLinkedCopies("s3-first", "s3-second")
}

func TestPruneKeepsCopyWhoseSiblingIsMissingAtRemovalOfTheirSource(t *testing.T) {
	for _, isChained := range []bool{false, true} {
		tree := newBackupTree(t)
		tree.writeMergedCopies("first", "second", isChained)
		tree.moveBackup("second", "unmounted")
		require.NoError(t, tree.runPrune("staging", true))
		require.Equal(t, []string{"staging/2"}, tree.listNames("staging/*"))
		require.Equal(t, ActionKeepUnrecorded, tree.planOldestBackup("first").Action)
	}
}

func TestPruneLinksCopiesAfterInterruptedRemovalOfTheirSource(t *testing.T) {
	tree := newBackupTree(t)
	tree.writeBackup("root/0", "")
	for _, names := range [][2]string{{"root/0", "root/1"}, {"root/1", "first/1"}, {"root/1", "second/1"}} {
		tree.mergeBackup(names[0], names[1])
	}
	for _, rootName := range []string{"root", "first", "second"} {
		tree.writeBackup(rootName+"/2", "")
	}
	tree.interruptRemoval("root/1")
	tree.pruneBackups("root", 1)
	require.Equal(t, []string{"root/2"}, tree.listNames("root/*"))
	tree.requireLinkedCopies("first", "second")
}

func TestMergeRecordsCopyInOriginalTargetOfSymbolicLink(t *testing.T) {
	tree := newBackupTree(t)
	tree.writeBackup("root/1", "")
	tree.writeBackup("root/2", "")
	require.NoError(t, os.Symlink("root/1", tree.getPath("latest")))
	reader, err := Open(t.Context(), tree.openDirectory("latest"))
	require.NoError(t, err)
	writer := tree.startWriter("archive/1")
	require.NoError(t, writer.AttachSource(t.Context(), reader))
	tree.deleteBackup("latest")
	require.NoError(t, os.Symlink("root/2", tree.getPath("latest")))
	_, err = writer.Finish(t.Context(), *reader.Manifest)
	require.NoError(t, err)
	require.Len(t, tree.listNames("root/1/"+copyFilePrefix+"*"), 1)
	require.Empty(t, tree.listNames("root/2/"+copyFilePrefix+"*"))
}

func TestS3PruneRepeatsFailedDeletionOfRecordInBase(t *testing.T) {
	server, tree := s3test.Start(t), newBackupTree(t)
	tree.remotePrefix = "s3://" + s3test.Bucket
	tree.writeBackup("s3/0", "")
	tree.writeBackup("s3/1", "s3/0")
	tree.writeBackup("s3/2", "")
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodDelete && strings.Contains(request.URL.Path, dependentFilePrefix) {
			s3test.RefuseRequest(http.StatusBadRequest, "InvalidRequest")(response, request, forward)
		} else {
			forward.ServeHTTP(response, request)
		}
	})
	for range 2 {
		require.ErrorContains(t, tree.runPrune("s3", false), "InvalidRequest")
	}
	server.SetInterceptor(nil)
	require.NoError(t, tree.runPrune("s3", false))
	require.Equal(t, tree.remotePrefix+"/s3/2", tree.planOldestBackup("s3").Location)
}

func TestS3CopyOnSilentServerDoesNotDelayLocalPrune(t *testing.T) {
	server, tree := s3test.Start(t), newBackupTree(t)
	tree.remotePrefix = "s3://" + s3test.Bucket
	tree.writeMergedCopies("s3", "local", false)
	server.SetInterceptor(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) { <-request.Context().Done() })
	ctx, cancel := context.WithTimeout(t.Context(), 2*sourceRecordTimeout+time.Second)
	defer cancel()
	_, err := PlanPruning(ctx, tree.openDirectory("staging"), 1, false)
	knownbug.ExpectFailure(t, "prune-waits-for-silent-s3-server", func(t require.TestingT) { require.NoError(t, err) })
}
